package io.spinecut.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.Format;
import io.spinecut.formats.Prolog;
import io.spinecut.formats.SliceReport;
import io.spinecut.formats.Splitter;
import io.spinecut.formats.json.JsonSkimmer;
import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.Compression;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.formats.source.Wire;
import io.spinecut.formats.xml.XmlSkimmer;
import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stretch of a {@link ConvertedText} that some neighbouring sources make, read without the
 * others. It begins at the first legal cut in its own text, and ends at the first in the next
 * run's. Its offsets and lines are its own, since nobody knows yet how long the earlier text is.
 */
public final class TextRun implements Closeable {
  /** Lets JSON Lines be cut at their end without opening the next source. */
  private static final byte[] BLANK_LINES = "\n".repeat(2 * SourceSlice.LOOKAHEAD).getBytes(UTF_8);

  /**
   * A run among the sources.
   *
   * @param before the very first source and a few just before the run; empty for the first run
   * @param after a few just after it; empty for the last run
   * @param start the offset to count from, which is 0 just for the first run
   * @param ending for the last run, the first one's {@link Outcome#ending}
   */
  public record Place(
      List<Supplier<Inputs.Input>> before,
      List<Supplier<Inputs.Input>> own,
      List<Supplier<Inputs.Input>> after,
      long start,
      byte[] ending) {}

  /**
   * What reading a run has shown.
   *
   * @param end the offset at which its own text ends
   * @param ending the end of the first source, if that is more than an end tag and white space
   */
  public record Outcome(
      long end, byte[] ending, boolean hasOnlyBadLines, SkippedLines skipped, Origins origins) {
    /** Whether this run's last slice ends just where, and as, the first of the next run starts. */
    public boolean meets(SliceReport last, SliceReport next, long nextStart) {
      Boundary to = last.to();
      Boundary from = next.from();
      return !last.last()
          && to.offset() - end == from.offset() - nextStart
          && to.state() == from.state()
          && to.depth() == from.depth();
    }

    public byte[] toBytes() {
      return Wire.encode(out -> {
        out.writeLong(end);
        Wire.writeBytes(out, ending);
        out.writeBoolean(hasOnlyBadLines);
        skipped.write(out);
        origins.write(out);
        var columns = new ByteWriter();
        skipped.columns().write(columns);
        out.write(columns.toArray());
      });
    }

    public static Outcome fromBytes(byte[] bytes) {
      return Wire.decode(
          bytes,
          in -> {
            long end = in.readLong();
            byte[] ending = Wire.readBytes(in);
            boolean hasOnlyBadLines = in.readBoolean();
            SkippedLines skipped = SkippedLines.read(in);
            Origins origins = Origins.read(in);
            // A worker of an earlier release ends here.
            byte[] rest = in.readAllBytes();
            CsvColumns columns =
                rest.length == 0 ? CsvColumns.NONE : CsvColumns.read(new ByteReader(rest, 0));
            return new Outcome(end, ending, hasOnlyBadLines, skipped.with(columns), origins);
          });
    }
  }

  private final Place place;
  private final Reading reading;
  private final byte @Nullable [] dtd;
  private final Compression.@Nullable Budget budget;
  private final LongConsumer heap;
  private final ConvertedText text;
  private final InputStream stream;
  private int opened;
  private long end = Long.MAX_VALUE;

  public TextRun(
      Place place,
      Reading reading,
      byte @Nullable [] dtd,
      Compression.@Nullable Budget budget,
      LongConsumer heap) {
    this.place = place;
    this.reading = reading;
    this.dtd = dtd;
    this.budget = budget;
    this.heap = heap;
    text = new ConvertedText(this::next, reading, dtd, budget, heap);
    boolean isAll = place.before.isEmpty() && place.after.isEmpty();
    if (!isAll) {
      text.allowOnlyBadLines();
    }
    stream =
        isAll && place.own.size() == 1 && !reading.converts()
            ? Compression.unpack(place.own.getFirst().get().bytes(), budget)
            : text;
  }

  private Inputs.@Nullable Input next() {
    int beyond = opened++ - place.own.size();
    if (beyond < 0) {
      return place.own.get(opened - 1).get();
    }
    if (beyond == 0 && !place.after.isEmpty()) {
      end = place.start + text.length();
    }
    return hasLines() || beyond >= place.after.size() ? null : place.after.get(beyond).get();
  }

  private boolean hasLines() {
    return reading.stored() == Format.JSONL;
  }

  /** Gives null if the run can only be read together with the one before it. */
  public @Nullable Splitter split(int sliceBytes) throws IOException {
    InputStream source =
        hasLines() && !place.after.isEmpty()
            ? new SequenceInputStream(stream, new ByteArrayInputStream(BLANK_LINES))
            : stream;
    Splitter splitter =
        place.before.isEmpty()
            ? Splitter.open(source, reading.stored(), dtd, sliceBytes, heap)
            : follow(source, sliceBytes);
    if (splitter != null) {
      splitter.stopOnceKnown(() -> end);
    }
    return splitter;
  }

  private @Nullable Splitter follow(InputStream source, int sliceBytes) throws IOException {
    Prolog prolog = readHead(sliceBytes);
    if (prolog.header().dtd().hasLargeEntities()) {
      return null; // Their limit depends on all the text before.
    }
    int state =
        switch (prolog.format()) {
          case XML -> XmlSkimmer.ROOT_SEEN;
          case JSON -> text.hasItems() ? JsonSkimmer.AFTER_VALUE : JsonSkimmer.AFTER_OPEN;
          case JSONL -> JsonSkimmer.AT_TOP;
        };
    var from = Boundary.guessed(place.start, hasLines() ? 0 : 1, state);
    Splitter splitter = Splitter.resume(source, prolog, from, sliceBytes);
    if (prolog.format() == Format.XML) {
      var _ =
          splitter.next(1); // The text before the first tag is part of the earlier run's last node.
    }
    return splitter;
  }

  /** Learns the root or the heading from the start of the earlier sources. */
  private Prolog readHead(int sliceBytes) throws IOException {
    boolean needed = !hasLines() || reading.format() == InputFormat.CSV;
    var rest = place.before.iterator();
    try (var head =
        new ConvertedText(
            () -> needed && rest.hasNext() ? rest.next().get() : null,
            reading,
            dtd,
            budget,
            heap)) {
      head.allowOnlyBadLines();
      Prolog prolog = Splitter.open(head, reading.stored(), dtd, sliceBytes, heap).prolog();
      while (!hasLines() && !head.hasItems() && head.skip(1 << 16) > 0) {}
      text.follow(head, place.start, place.ending);
      return prolog;
    }
  }

  /** Once the splitter has given its last slice. */
  public Outcome outcome() {
    return text.outcome(end);
  }

  @Override
  public void close() throws IOException {
    stream.close();
  }
}
