package io.spinecut.bench.scale;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.LocalExecutor;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Superstep;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.memory.GrowingBytes;
import io.spinecut.tree.spine.Manifest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A small document cut into as many chunks as a huge one. Its skeleton and the number of its tasks
 * are those of the huge one, and only the numbers in them are smaller. It keeps what each task of
 * Q1 to Q6 returned, and drops the chunks.
 */
final class Miniature {
  private static final int CHUNK_BYTES = 2_048;

  private final Shape shape;
  private final Manifest manifest;
  private final List<CheckedQuery> queries = new ArrayList<>();
  private final Map<ByteBuffer, Outputs> outputsByShared = new HashMap<>();

  /** One superstep's outputs, in one array so that they don't burden the collector. */
  record Outputs(byte[] bytes, int[] starts) {
    static Outputs of(Superstep superstep, List<byte[]> outputs, int chunks) {
      ByteBuffer all = ByteBuffer.allocate(outputs.stream().mapToInt(each -> each.length).sum());
      int[] starts = new int[chunks + 1];
      int task = 0;
      for (int chunk = 0; chunk < chunks; chunk++) {
        if (task < outputs.size() && superstep.tasks().get(task).chunk() == chunk) {
          all.put(outputs.get(task++));
        }
        starts[chunk + 1] = all.position();
      }
      return new Outputs(all.array(), starts);
    }

    void write(int chunk, GrowingBytes out) {
      out.write(bytes, starts[chunk], starts[chunk + 1] - starts[chunk]);
    }
  }

  Miniature(Shape shape, int chunks, long seed) throws IOException {
    this.shape = shape;
    var source =
        SyntheticDocument.ofSize(shape, Notation.XML, (long) chunks * CHUNK_BYTES, 0, seed);
    Workload workload = Workload.of(source);
    IngestOptions options = IngestOptions.of(Format.XML).withChunkBytes(CHUNK_BYTES);
    try (InputStream bytes = source.open();
        LocalDocument document = LocalIngest.inMemory(bytes, options)) {
      manifest = document.manifest();
      LocalExecutor executor = new LocalExecutor(document.chunks());
      for (QueryClass queryClass : workload.classes()) {
        if (queryClass.compareTo(QueryClass.Q6) <= 0) {
          record(workload.query(queryClass, 0), executor);
        }
      }
    }
  }

  private void record(CheckedQuery query, LocalExecutor executor) {
    queries.add(query);
    var _ =
        Query.parse(query.text())
            .run(
                manifest,
                Page.FIRST,
                superstep -> {
                  List<byte[]> outputs = executor.run(superstep);
                  outputsByShared.put(
                      ByteBuffer.wrap(superstep.shared()),
                      Outputs.of(superstep, outputs, manifest.chunkCount()));
                  return outputs;
                });
  }

  Shape shape() {
    return shape;
  }

  Manifest manifest() {
    return manifest;
  }

  List<CheckedQuery> queries() {
    return queries;
  }

  /** What the tasks of the superstep with this shared message returned. */
  Outputs outputs(ByteBuffer shared) {
    return Objects.requireNonNull(outputsByShared.get(shared), "a superstep wasn't recorded");
  }
}
