package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.formats.input.InputFormat;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.TextRun;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.tree.TileLimits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TextRunTest {
  private static final long SECOND_START = 1L << 42;

  private static final Map<InputFormat, List<String>> SOURCES =
      Map.of(
          InputFormat.XML,
          List.of(
              "<r/>",
              "<r></r>",
              "<r>t</r>",
              "<r><a/></r>",
              "<r>x<a>y</a>z</r>",
              "<r><!--c--><a/><?p?></r>",
              "<r><![CDATA[<]]><a><b/></a>&amp;</r>"),
          InputFormat.JSON,
          List.of("[]", "[ ]", "[]", "[1]", "[ \"a\" , [2] ]", "[{\"k\":[]}]"),
          InputFormat.JSONL,
          List.of("", "\n", "1", "\"s\"\n", "{\"k\":[1]}\n[2]"));

  @ParameterizedTest
  @EnumSource(names = {"XML", "JSON", "JSONL"})
  void twoRunsThatMeetHaveTheWholeText(InputFormat format) throws IOException {
    var random = new SplittableRandom(1);
    List<String> choices = Objects.requireNonNull(SOURCES.get(format));
    int met = 0;
    for (int trial = 0; trial < 1_000; trial++) {
      var all =
          random
              .ints(random.nextInt(2, 6), 0, choices.size())
              .mapToObj(i -> source(choices.get(i)))
              .toList();
      int seam = random.nextInt(1, all.size());
      int sliceBytes = random.nextInt(1, 40);
      var early = all.subList(0, seam);
      var late = all.subList(seam, all.size());
      Run whole = read(new TextRun.Place(List.of(), all, List.of(), 0, new byte[0]), format, 99);
      // Each sees only one of the other's sources.
      Run first =
          read(
              new TextRun.Place(List.of(), early, late.subList(0, 1), 0, new byte[0]),
              format,
              sliceBytes);
      Run second =
          read(
              new TextRun.Place(early.subList(0, 1), late, List.of(), SECOND_START, new byte[0]),
              format,
              sliceBytes);
      if (!first.slices.isEmpty()
          && !second.slices.isEmpty()
          && first.outcome.meets(first.slices.getLast(), second.slices.getFirst(), SECOND_START)) {
        met++;
        assertThat(first.text + second.text).as("trial %d", trial).isEqualTo(whole.text);
      }
    }
    assertThat(met).isGreaterThan(250);
  }

  private record Run(String text, List<SliceReport> slices, TextRun.Outcome outcome) {}

  private static Supplier<Inputs.Input> source(String text) {
    return () -> new Inputs.Input("", new ByteArrayInputStream(text.getBytes(UTF_8)));
  }

  private static Run read(TextRun.Place place, InputFormat format, int sliceBytes)
      throws IOException {
    try (var run = new TextRun(place, new Reading(format, false), null, null, _ -> {})) {
      Splitter splitter = Objects.requireNonNull(run.split(sliceBytes));
      var text = new StringBuilder();
      List<SliceReport> slices = new ArrayList<>();
      for (SourceSlice slice; (slice = splitter.next()) != null; ) {
        text.append(new String(slice.bytes(), slice.start(), slice.end() - slice.start(), UTF_8));
        slices.add(
            splitter.prolog().tokenize(slice, OutputStream.nullOutputStream(), TileLimits.DEFAULT));
      }
      return new Run(text.toString(), slices, run.outcome());
    }
  }
}
