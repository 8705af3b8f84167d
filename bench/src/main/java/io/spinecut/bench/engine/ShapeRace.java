package io.spinecut.bench.engine;

import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.query.model.Answer;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Documents of one size in several shapes, on which a query is timed in turn. */
final class ShapeRace implements AutoCloseable {
  /** The least task time of a query on one shape, in ms, and the rows of its answer. */
  record Lap(double millis, double perGigabyte, long rows, int supersteps) {}

  private final int megabytes;
  private final List<LocalDocument> documents = new ArrayList<>();
  private final List<OneCore> cores = new ArrayList<>();

  ShapeRace(List<Shape> shapes, Notation notation, int megabytes, long seed) throws IOException {

    this.megabytes = megabytes;
    // With one chunk no piece would have to be summarized.
    long chunkBytes = Math.min(IngestOptions.DEFAULT_CHUNK_BYTES, megabytes * 400_000L);
    for (Shape shape : shapes) {
      var source = SyntheticDocument.ofSize(shape, notation, megabytes * 1_000_000L, 0, seed);
      documents.add(Documents.onDisk(source, chunkBytes));
      cores.add(new OneCore(documents.getLast()));
    }
  }

  /** Goes round the shapes for so much CPU time, and at least once. Throws the query's error. */
  List<Lap> run(String query, double millis) {
    Lap[] best = new Lap[cores.size()];
    double end = Cpu.millis() + millis;
    do {
      for (int at = 0; at < best.length; at++) {
        Lap lap = run(query, at);
        best[at] = best[at] == null || lap.millis < best[at].millis ? lap : best[at];
      }
    } while (Cpu.millis() < end);
    return Arrays.asList(best);
  }

  private Lap run(String query, int at) {
    long[] rows = {1};
    OneCore.Run run =
        cores
            .get(at)
            .run(query, answer -> rows[0] = answer instanceof Answer.Table it ? it.total() : 1);
    return new Lap(
        run.taskMillis(), run.taskMillis() * 1000 / megabytes, rows[0], run.supersteps());
  }

  @Override
  public void close() {
    documents.forEach(LocalDocument::close);
  }
}
