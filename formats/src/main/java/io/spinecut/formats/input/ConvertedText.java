package io.spinecut.formats.input;

import io.spinecut.formats.source.BulkInputStream;
import io.spinecut.formats.source.Compression;
import io.spinecut.formats.source.ValueBuffer;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The text of the document that some sources make, in the {@linkplain Reading#stored stored
 * format}. The same sources always give the same bytes, so it is cut, resumed and compared as a
 * file is. Reading it throws a {@link SpinecutException} for a source that can't be converted. An
 * error that is found later, in the text, has to be {@linkplain #explain explained}.
 *
 * <p>A table that has had no {@link ColumnSurvey} gets one when it is first needed, and is then
 * converted from a temporary copy.
 */
public final class ConvertedText extends BulkInputStream {
  private static final int STEP_BYTES = 128 << 10;

  private final Compression.@Nullable Budget budget;
  private final LongConsumer heap;
  private final BadLines badLines;
  private final Joiner joiner;
  private final ValueBuffer text = new ValueBuffer();
  private List<String> firstHeading = List.of();
  private List<String> lastHeading = List.of();
  private CsvColumns columns = CsvColumns.NONE;
  private Inputs inputs;
  private Reading reading;
  private @Nullable RecordedInputs recorded;
  private long earlierBytes;
  private int given;
  private boolean isPartial;
  private String name = "";
  private InputStream source = InputStream.nullInputStream();
  private @Nullable Converter converter;
  private boolean ended;
  private @Nullable RuntimeException failure;

  public ConvertedText(Inputs inputs, Reading reading, byte @Nullable [] dtd) {
    this(inputs, reading, dtd, null, _ -> {});
  }

  /** {@code heap} hears what a long record takes before it is read, and may throw. */
  public ConvertedText(
      Inputs inputs,
      Reading reading,
      byte @Nullable [] dtd,
      Compression.@Nullable Budget budget,
      LongConsumer heap) {
    this.inputs = inputs;
    this.reading = reading;
    this.budget = budget;
    this.heap = heap;
    badLines = new BadLines(reading.skipBadLines());
    joiner = new Joiner(reading, dtd, heap);
  }

  /** So far. It is complete once the text has been read to its end. */
  public SkippedLines skipped() {
    return badLines.report().with(columns);
  }

  /** Those of a table, in the order of its columns, once the text has been read. */
  public Map<String, ColumnType> columnTypes() {
    return reading.types();
  }

  /** Gives an error in the text its source's name and line. Any other comes back as it is. */
  public SpinecutException explain(SpinecutException error) {
    return joiner.origins().explain(error);
  }

  /** How much has been converted, which is more than has been read. */
  long length() {
    return earlierBytes + text.length();
  }

  boolean hasItems() {
    return joiner.hasItems();
  }

  /** For some of the sources, since the others may have good lines. */
  void allowOnlyBadLines() {
    isPartial = true;
  }

  /** See {@link Joiner#follow}. */
  void follow(ConvertedText head, long start, byte[] ending) {
    firstHeading = head.firstHeading;
    joiner.follow(head.joiner, start, ending);
  }

  TextRun.Outcome outcome(long end) {
    return new TextRun.Outcome(
        end, joiner.endingWithNotes(), badLines.areAll(), skipped(), joiner.origins());
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    if (failure != null) {
      throw failure;
    }
    if (given == text.length()) {
      earlierBytes += given;
      given = 0;
      text.truncate(0);
      try {
        while (!ended && text.length() < STEP_BYTES) {
          step();
        }
      } catch (SpinecutException e) {
        failure = Origins.named(name, e);
        throw failure;
      }
      if (text.length() == 0) {
        return -1;
      }
    }
    int count = Math.min(length, text.length() - given);
    System.arraycopy(text.bytes(), given, into, at, count);
    given += count;
    return count;
  }

  /**
   * Parquet has its own types, and so is only copied for the columns in its folders. The sources
   * before the first that has any are converted alike under all types.
   */
  private boolean needsSurveyFrom(Inputs.Input source) {
    return reading.needsSurvey()
        && (reading.format() == InputFormat.CSV
            || !Partitions.of(source).isEmpty()
            || !reading.table().types().isEmpty());
  }

  private void surveyFrom(Inputs.Input first) throws IOException {
    Inputs head = Inputs.of(first);
    Inputs rest = inputs;
    source = first.bytes(); // It is closed even if no copy can be made.
    recorded =
        new RecordedInputs(() -> head.next() instanceof Inputs.Input input ? input : rest.next());
    source = InputStream.nullInputStream();
    reading = reading.with(ColumnSurvey.of(recorded, reading, budget, heap));
    inputs = recorded.replay();
  }

  private void step() throws IOException {
    if (converter != null) {
      if (!converter.step(text)) {
        if (converter instanceof TableRows table) {
          columns = columns.plus(table.untypedColumns());
        }
        closeSource();
        name = "";
        ended = joiner.origins().isBroken();
      }
      return;
    }
    Inputs.Input next = inputs.next();
    if (next == null) {
      if (!isPartial) {
        badLines.requireAnyGood();
      }
      joiner.finish(text);
      ended = true;
      return;
    }
    if (needsSurveyFrom(next)) {
      surveyFrom(next);
      return;
    }
    name = next.name();
    badLines.enter(name);
    source = Compression.unpack(next.bytes(), budget);
    converter =
        switch (reading.format()) {
          case CSV -> Partitions.addTo(csvRows(), next, reading);
          case PARQUET ->
              Partitions.addTo(new ParquetRows(source, next.file(), heap), next, reading);
          case XML, JSON, JSONL ->
              reading.skipBadLines()
                  ? new GoodLines(source, badLines, heap)
                  : joiner.add(name, source);
        };
  }

  private CsvRows csvRows() throws IOException {
    var rows = new CsvRows(new CsvRecords(source, reading.table(), badLines, heap), reading);
    rows.requireHeadingLike(firstHeading, lastHeading, columns.byName().keySet());
    lastHeading = rows.names();
    firstHeading = firstHeading.isEmpty() ? rows.names() : firstHeading;
    return rows;
  }

  @Override
  public void close() throws IOException {
    try (var _ = recorded) {
      closeSource();
    }
  }

  private void closeSource() throws IOException {
    try (var _ = source;
        var _ = converter) {
      source = InputStream.nullInputStream();
      converter = null;
    }
  }
}
