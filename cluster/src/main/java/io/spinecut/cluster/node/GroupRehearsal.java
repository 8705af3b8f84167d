package io.spinecut.cluster.node;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Merges, sorts and ranks many groups, for the {@link Warmup}. Only here does a coordinator loop
 * over rows, in kernels that are many times slower until they are compiled. Each task runs once,
 * and its output is then played back.
 */
final class GroupRehearsal {
  /** A long list of keys and a short one, which are merged in different ways. */
  private static final int ROWS = 36_000;

  private static final int CHUNK_BYTES = 640 << 10;
  private static final int REPEATS = 3;

  private static final List<String> QUERIES =
      List.of(
          "count(distinct-values(/r/a/@k))",
          "for $a in /r/a group by $k := $a/@k order by count($a) descending return [$k, count($a)]",
          "for $a in /r/a group by $k := $a/@k where count($a) > 1 order by sum($a/@w)"
              + " return [$k, max($a/@w)]");

  private final LocalDocument document =
      LocalIngest.inMemory(
          source(), IngestOptions.of(Format.XML).withChunkBytes(CHUNK_BYTES).withThreads(1));
  private final SuperstepExecutor tasks = new SerialExecutor(document.chunks());
  private final List<Query> queries = QUERIES.stream().map(Query::parse).toList();
  private final Map<String, List<byte[]>> outputs = new HashMap<>();

  /** Skewed keys, of which some are longer than a word. */
  private static String source() {
    SplittableRandom random = new SplittableRandom(3);
    StringBuilder xml = new StringBuilder("<r>");
    for (int row = 0; row < ROWS; row++) {
      int key = (int) (8 * ROWS * Math.pow(random.nextDouble(), 3));
      xml.append(key % 50 == 0 ? "<a k='guest no " : "<a k='u").append(key);
      xml.append("' w='").append(random.nextInt(-9, 100)).append("'/>");
    }
    return xml.append("</r>").toString();
  }

  void run() {
    for (int repeat = 0; repeat < REPEATS; repeat++) {
      for (Query query : queries) {
        SuperstepExecutor playback =
            step -> outputs.computeIfAbsent(step.number() + query.text(), _ -> tasks.run(step));
        var _ =
            query.run(document.manifest(), repeat == 0 ? Page.FIRST : new Page(0, 10), playback);
      }
    }
  }
}
