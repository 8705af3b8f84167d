package io.spinecut.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SavedRangesTest {
  @Test
  void anUnprovenErrorEndsOnlyItsOwnRange() {
    var stretches =
        List.of(Map.of("start", 0, "end", 10), Map.of("start", 100, "end", 120, "ending", "error"));
    var saved = new SavedRanges(new JsonObject(Map.of("state", "open", "saved", stretches)));
    assertThat(saved.resumePoint(new SavedRanges.Range(0, 100))).isEqualTo(10);
    assertThat(saved.resumePoint(new SavedRanges.Range(100, 200))).isEqualTo(SavedRanges.END);
    assertThat(saved.resumePoint(new SavedRanges.Range(200, 300))).isEqualTo(200);
  }
}
