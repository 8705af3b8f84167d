package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.source.Boundary;
import io.spinecut.tree.Label;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In these sources the names of containers start with c, or are those that JSON gives. */
@ParameterizedClass
@MethodSource("sources")
class CutTest {
  private static final int LEVELS = 4_000;

  @Parameter(0)
  Format format = Format.XML;

  @Parameter(1)
  Source source = new Source("", "", "", "", "");

  record Source(String start, String down, String middle, String up, String end) {
    byte[] bytes() {
      return (start + down.repeat(LEVELS) + middle + up.repeat(LEVELS) + end).getBytes(UTF_8);
    }
  }

  static Stream<Object[]> sources() {
    String side = "<cs><f>1</f><g/></cs>";
    String object = "\"cs\":{\"f\":1,\"g\":\"x\"}";
    return Stream.of(
        xml(new Source("", "<c><f>12</f><g>text</g>", "", "<h>3</h><i/></c>", "")),
        xml(new Source("", "<c><f>1</f>" + side + "<g/>", "", "<h/>" + side + "<i/></c>", "")),
        xml(new Source("<c>", "<cr><f>12</f>" + side + "<g>text</g></cr>", "", "", "</c>")),
        json(new Source("", "{\"f\":12,\"g\":\"text\",\"c\":", "{}", ",\"h\":3,\"i\":null}", "")),
        json(
            new Source("", "{" + object + ",\"f\":1,\"c\":[", "", "],\"h\":3," + object + "}", "")),
        json(new Source("[", "{\"f\":12," + object + ",\"g\":\"text\"},", "{}", "", "]")));
  }

  private static Object[] xml(Source source) {
    return new Object[] {Format.XML, source};
  }

  private static Object[] json(Source source) {
    return new Object[] {Format.JSON, source};
  }

  @ParameterizedTest
  @ValueSource(ints = {4_096, 5_003, 20_011})
  void noPieceHasALeafAtItsTop(int sliceBytes) {
    IngestOptions options = Outcome.whole(format).withChunkBytes(sliceBytes);
    Cuts.at(source.bytes(), Outcome.whole(format), sliceBytes);
    try (LocalDocument document = LocalIngest.inMemory(source.bytes(), options)) {
      assertThat(document.manifest().chunkCount()).isGreaterThan(5);
      assertThat(document.manifest().rim().roots().listed())
          .extracting(Label::name)
          .allMatch(name -> name.matches("|c.*|_|json"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {16_384, 65_536})
  void aRangeStopsWhereTheNextOneStarts(int sliceBytes) throws IOException {
    byte[] bytes = source.bytes();
    for (int seam = 1_000; seam < bytes.length - 10_000; seam += 7_919) {
      Splitter splitter = Splitter.open(new ByteArrayInputStream(bytes), format, null, sliceBytes);
      splitter.stopNear(seam);
      while (splitter.next() != null) {}
      byte[] window = Arrays.copyOfRange(bytes, seam, bytes.length);
      Boundary guess = Objects.requireNonNull(splitter.prolog().guess(window, seam, sliceBytes));
      assertThat(guess.offset()).isEqualTo(splitter.boundary().offset());
      assertThat(guess.state()).isEqualTo(splitter.boundary().state());
    }
  }
}
