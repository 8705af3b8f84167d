package io.spinecut.cluster.node;

import io.spinecut.cluster.exchange.LoopbackExchange;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * Exchanges, sorts and ranks many groups, for the {@link Warmup}. Those loops are many times slower
 * until they are compiled, and no small sample reaches them. A coordinator runs each task once, and
 * then plays its output back.
 */
final class GroupRehearsal implements AutoCloseable {
  private static final int ROWS = 36_000;
  private static final int CHUNK_BYTES = 128 << 10;

  private static final List<String> QUERIES =
      List.of(
          "for $a in /r/a group by $p := $a/@p return [count(distinct-values($a/@id)), median($a/@w)]",
          "for $a in /r/a group by $k := $a/@k order by count($a) descending return [$k, count($a)]",
          "for $a in /r/a group by $k := $a/@k where count($a) > 1 order by sum($a/@w)"
              + " return [$k, max($a/@w)]");

  private final LocalDocument document =
      LocalIngest.inMemory(
          source(), IngestOptions.of(Format.XML).withChunkBytes(CHUNK_BYTES).withThreads(1));
  private final List<Query> queries = QUERIES.stream().map(Query::parse).toList();
  private final Map<String, List<byte[]>> outputs = new HashMap<>();
  private final boolean onCoordinator;
  private final LoopbackExchange exchange;

  GroupRehearsal(NodeIdentity identity, Path scratch, boolean onCoordinator) {
    this.onCoordinator = onCoordinator;
    exchange = new LoopbackExchange(document.chunks(), identity, scratch, onCoordinator);
  }

  /**
   * Skewed keys, of which some are longer than a word or a vector, and ids that follow a pattern.
   */
  private static String source() {
    SplittableRandom random = new SplittableRandom(3);
    StringBuilder xml = new StringBuilder("<r>");
    for (int row = 0; row < ROWS; row++) {
      int key = (int) (8 * ROWS * Math.pow(random.nextDouble(), 3));
      xml.append(key % 50 == 0 ? "<a k='guest no " : "<a k='u").append(key);
      xml.append("' id='urn:id:").append(HexFormat.of().toHexDigits(key / 4 * 0x9E3779B9));
      xml.append("' p='").append("a kind ".repeat(row % 100 == 0 ? 12 : 2 + row % 3));
      xml.append("' w='").append(random.nextInt(-9, 100)).append("'/>");
    }
    return xml.append("</r>").toString();
  }

  void run(BooleanSupplier awaitTurn) {
    for (Query query : queries) {
      for (Page page : List.of(Page.FIRST, new Page(0, 10))) {
        if (!awaitTurn.getAsBoolean()) {
          return;
        }
        var _ = query.run(document.manifest(), page, exchange.forQuery(query.text() + page));
      }
      if (onCoordinator) {
        // Up to some thousands of groups from each worker are merged here.
        SuperstepExecutor playback =
            step ->
                outputs.computeIfAbsent(
                    step.number() + query.text(),
                    _ -> new SerialExecutor(document.chunks()).run(step));
        var _ = query.run(document.manifest(), Page.FIRST, playback);
      }
    }
  }

  @Override
  public void close() {
    exchange.close();
    document.close();
  }
}
