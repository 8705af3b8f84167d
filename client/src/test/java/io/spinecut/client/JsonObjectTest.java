package io.spinecut.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JsonObjectTest {
  @Test
  void halfOfASurrogatePairReachesTheServerAsItIs() throws IOException {
    String text = "😀".substring(0, 1) + " 😀";
    byte[] sent = JsonObject.write(Map.of("v", text)).getBytes(UTF_8);
    assertThat(JsonObject.parse(sent).text("v")).isEqualTo(text);
  }
}
