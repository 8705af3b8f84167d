package io.spinecut.reference.differential;

import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.SerialExecutor;
import io.spinecut.query.TaskRunner;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Superstep;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.query.physical.Threshold;
import io.spinecut.reference.evaluator.Outcome;
import io.spinecut.synthetic.Notation;
import io.spinecut.tree.Chunk;
import io.spinecut.tree.DocumentList;
import io.spinecut.tree.DocumentSet;
import io.spinecut.tree.Layout;
import io.spinecut.tree.TileLimits;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A document as the engine holds it, cut one way into chunks and tiles. */
final class Cut {
  private static final int[] TILE_ROWS = {1, 2, 3, 5, 9, 70, TileLimits.DEFAULT.rows()};
  private static final int[] FRAGMENT_BYTES = {4, 7, TileLimits.DEFAULT.fragmentBytes()};
  private static final Page ALL_ROWS = new Page(0, Page.MAX_LIMIT);
  private static final Pattern MAY_GROUP =
      Pattern.compile("group|distinct|join|median|quantile|/json/[ab]/|= *\\(*/");
  private static final TaskRunner MERGER = new TaskRunner();

  private final String name;
  private final Layout layout;
  private final List<Chunk> chunks;
  private final SerialExecutor oneThread;
  private final SerialExecutor otherThread;
  private final ColdWorker coldWorker;

  Cut(byte[] text, Notation notation, int chunkBytes, TileLimits tiles) {
    IngestOptions options =
        IngestOptions.of(Format.parse(notation.toString()))
            .withChunkBytes(chunkBytes)
            .withTiles(tiles)
            .withThreads(1);
    LocalDocument ingested = LocalIngest.inMemory(text, options);
    this(
        new Grown(ingested.manifest(), ingested.chunks()),
        "chunks of " + options.chunkBytes() + " bytes, " + options.tiles());
  }

  Cut(Grown document, String name) {
    this(document.manifest(), document.chunks(), name);
  }

  /** Several documents, as one query reads them. */
  static Cut together(DocumentList list, List<Cut> cuts) {
    return new Cut(
        new DocumentSet(list, cuts.stream().map(it -> it.layout).toList()),
        cuts.stream().flatMap(it -> it.chunks.stream()).toList(),
        cuts.toString());
  }

  private Cut(Layout layout, List<Chunk> chunks, String name) {
    this.layout = layout;
    this.chunks = chunks;
    this.name = name;
    oneThread = new SerialExecutor(chunks);
    otherThread = new SerialExecutor(chunks);
    coldWorker = new ColdWorker(chunks);
  }

  static Cut of(byte[] text, Notation notation, int chunkBytes) {
    return new Cut(text, notation, chunkBytes, TileLimits.DEFAULT);
  }

  /**
   * The document uncut, with and without its paths; cut at every legal position at once; in tiles
   * of one row; and cut into chunks of each of the given sizes, with tiles and text fragments of
   * random small sizes.
   */
  static List<Cut> of(byte[] text, Notation notation, IntStream chunkBytes) {
    List<Cut> cuts = new ArrayList<>();
    cuts.add(new Cut(text, notation, text.length, TileLimits.DEFAULT));
    cuts.add(new Cut(text, notation, text.length, TileLimits.DEFAULT.withoutAlphabets()));
    cuts.add(new Cut(text, notation, 1, TileLimits.DEFAULT));
    cuts.add(new Cut(text, notation, text.length, new TileLimits(1, FRAGMENT_BYTES[0])));
    SplittableRandom random = new SplittableRandom(text.length);
    chunkBytes.forEachOrdered(bytes -> {
      int rows = TILE_ROWS[random.nextInt(TILE_ROWS.length)];
      int fragment = FRAGMENT_BYTES[random.nextInt(FRAGMENT_BYTES.length)];
      cuts.add(new Cut(text, notation, bytes, new TileLimits(rows, fragment)));
    });
    return cuts;
  }

  Outcome run(Query query) {
    return run(query, ALL_ROWS);
  }

  /** With workers and thresholds that are drawn for the query and the cut. */
  Outcome run(Query query, Page page) {
    long seed = Objects.hash(query.text(), toString());
    return Threshold.lowered(thresholds(new SplittableRandom(~seed)), () -> run(query, page, seed));
  }

  /** In one run of three none is lowered. In the others, most are. */
  static Map<Threshold, Integer> thresholds(RandomGenerator random) {
    Map<Threshold, Integer> sizes = new EnumMap<>(Threshold.class);
    for (Threshold threshold : Threshold.values()) {
      if (random.nextInt(4) > 0) {
        sizes.put(threshold, 1 + random.nextInt(1 << 2 * random.nextInt(5)));
      }
    }
    return random.nextInt(3) == 0 ? Map.of() : sizes;
  }

  private Outcome run(Query query, Page page, long seed) {
    boolean exchanges = seed % 3 != 0 && MAY_GROUP.matcher(query.text()).find();
    if (exchanges) {
      return run(query, page, flakyWorkers(seed));
    }
    SuperstepExecutor worker = seed % 2 == 0 ? coldWorker : oneThread;
    return run(
        query, page, seed % 4 == 0 ? twoWorkers(seed) : superstep -> runMerging(worker, superstep));
  }

  /** Either may get a task, so it often lacks some tile summaries of the passes before. */
  private SuperstepExecutor twoWorkers(long seed) {
    var random = new SplittableRandom(seed);
    return superstep ->
        superstep.tasks().stream()
            .map(task -> new Superstep(superstep.number(), superstep.shared(), List.of(task)))
            .map(one -> (random.nextBoolean() ? oneThread : otherThread).run(one).getFirst())
            .toList();
  }

  Layout layout() {
    return layout;
  }

  SuperstepExecutor oneThread() {
    return oneThread;
  }

  /** One whose tasks can store rows themselves, as those with many do. */
  SuperstepExecutor oneThreadWith(MemoryShelf shelf) {
    return new SerialExecutor(chunks, new TaskRunner(_ -> shelf, null));
  }

  FlakyWorkers flakyWorkers(long seed) {
    return new FlakyWorkers(chunks, seed);
  }

  FlakyWorkers flakyWorkers(long seed, Function<RandomGenerator, ExchangeSettings> settings) {
    return new FlakyWorkers(chunks, seed, settings);
  }

  Outcome run(Query query, Page page, SuperstepExecutor executor) {
    try {
      return Outcome.of(query.run(layout, page, executor).answer());
    } catch (SpinecutException e) {
      return Outcome.of(e);
    }
  }

  /** The same rows as {@link #run(Query)}, read from the whole table once that is stored. */
  Outcome store(Query query) {
    return run(query, ALL_ROWS.storingOn(new MemoryShelf()));
  }

  private static List<byte[]> runMerging(SuperstepExecutor worker, Superstep superstep) {
    List<byte[]> outputs = new ArrayList<>(worker.run(superstep));
    mergeLater(superstep, outputs);
    return outputs;
  }

  /** Where it may, it merges all outputs but the first, as a worker does with those of a batch. */
  static void mergeLater(Superstep superstep, List<byte[]> outputs) {
    if (superstep.mergeable() && outputs.size() > 2) {
      List<byte[]> later = outputs.subList(1, outputs.size());
      byte[] merged = MERGER.merge(superstep.shared(), later.reversed());
      Collections.fill(later, new byte[0]);
      later.set(0, merged);
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
