package io.spinecut.cli.command;

import io.spinecut.client.JsonObject;
import io.spinecut.client.Source;
import io.spinecut.cluster.api.SkippedJson;
import io.spinecut.formats.input.ColumnSurvey;
import io.spinecut.formats.input.ConvertedText;
import io.spinecut.formats.input.Inputs;
import io.spinecut.formats.input.ReadAhead;
import io.spinecut.formats.input.Reading;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.formats.source.Compression;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/** Files that are converted and joined on this side, so that their upload can be resumed. */
final class ConvertedSource implements Source {
  /** {@code file} is null for a pipe. */
  record Named(String name, Source source, @Nullable Path file) {}

  private static final int MOST_READERS = 8;
  private static final long WORTH_A_THREAD_BYTES = 256 << 10;

  private final List<Named> files;
  private final Reading reading;
  private final byte @Nullable [] dtd;
  private final LongConsumer position;

  /** It is opened many times. This reading has come farthest, and so knows most. */
  private @Nullable ConvertedText farthest;

  private long farthestBytes = -1;
  private volatile SkippedLines skipped = SkippedLines.NONE;

  /**
   * It reads a table through once, for its columns' types.
   *
   * @param position is told how far into the files that, and then the conversion, has come
   */
  ConvertedSource(List<Named> files, Reading reading, byte @Nullable [] dtd, LongConsumer position)
      throws IOException {
    this.files = files;
    this.dtd = dtd;
    this.position = position;
    this.reading = reading.needsSurvey() && repeatable() ? surveyed(reading) : reading;
  }

  private Reading surveyed(Reading given) throws IOException {
    try (var ahead = new ReadAhead(inputs(), readAheadWidth())) {
      return given.with(ColumnSurvey.of(readsAhead() ? ahead : inputs(), given, null, _ -> {}));
    }
  }

  @Override
  public InputStream open(long offset) throws IOException {
    var ahead = new ReadAhead(inputs(), readAheadWidth());
    var text = new ConvertedText(readsAhead() ? ahead : inputs(), reading, dtd);
    InputStream watched =
        new ProxyInputStream(text) {
          private long read;

          @Override
          protected void afterRead(int count) {
            read += Math.max(0, count);
            reached(text, read);
            if (count < 0) {
              skipped = text.skipped().withTypes(text.columnTypes());
            }
          }

          @Override
          public void close() throws IOException {
            try (ahead) {
              text.close();
            }
          }

          @Override
          public long skip(long wanted) throws IOException {
            return Math.max(0, read(new byte[(int) Math.min(wanted, 64 << 10)]));
          }
        };
    try {
      watched.skipNBytes(offset);
    } catch (IOException | RuntimeException e) {
      watched.close();
      throw e;
    }
    return watched;
  }

  /** Only unpacking is worth a thread for each file: see journal/converting-sources.md. */
  private boolean readsAhead() {
    long packedBytes =
        files.stream()
            .filter(file -> Compression.SUFFIXES.stream().anyMatch(file.name::endsWith))
            .mapToLong(file -> file.source.size().orElse(0))
            .sum();
    return repeatable() && packedBytes / files.size() >= WORTH_A_THREAD_BYTES;
  }

  /** A source takes its buffer, and an xz dictionary may be four times that. */
  private static int readAheadWidth() {
    Runtime runtime = Runtime.getRuntime();
    long affordable = runtime.maxMemory() / (16L * ReadAhead.BUFFER_BYTES);
    return Math.clamp(Math.min(affordable, runtime.availableProcessors()), 1, MOST_READERS);
  }

  private Inputs inputs() {
    Iterator<Named> rest = files.iterator();
    var read = new AtomicLong();
    return () -> {
      if (!rest.hasNext()) {
        return null;
      }
      Named next = rest.next();
      return new Inputs.Input(
          next.name,
          new ProxyInputStream(next.source.open(0)) {
            @Override
            protected void afterRead(int count) {
              position.accept(read.addAndGet(Math.max(0, count)));
            }
          },
          next.file);
    };
  }

  private synchronized void reached(ConvertedText text, long bytes) {
    if (bytes > farthestBytes) {
      farthest = text;
      farthestBytes = bytes;
    }
  }

  /** Gives an error in the converted text its file and line. */
  synchronized SpinecutException explain(SpinecutException error) {
    return farthest == null ? error : farthest.explain(error);
  }

  @Override
  public JsonObject skippedLines() {
    return skipped.equals(SkippedLines.NONE)
        ? JsonObject.EMPTY
        : new JsonObject(SkippedJson.write(skipped));
  }

  /** Once it has been read to its end. */
  Map<String, ColumnType> columnTypes() {
    return skipped.types();
  }

  @Override
  public boolean repeatable() {
    return files.stream().allMatch(file -> file.source.repeatable());
  }

  /** A pipe that ends too soon may only have lost its producer. */
  @Override
  public boolean isHopeless(RuntimeException failure) {
    return Source.super.isHopeless(failure)
        || (repeatable()
            && failure instanceof SpinecutException refusal
            && refusal.kind() == SpinecutException.Kind.INVALID);
  }
}
