package io.spinecut.synthetic;

import java.util.Objects;

/**
 * A document that is a pure function of these five values, at any size and depth, in flat memory.
 *
 * @param items how many items it has, the root included. An item is an element of the first six
 *     shapes, or a record, version or post
 * @param depth the most levels of items, or {@link #NATURAL_DEPTH}. A deep shape reaches it if it
 *     has the items, and then repeats its spine side by side
 */
public record SyntheticDocument(Shape shape, Notation notation, long items, long depth, long seed)
    implements GeneratedDocument {
  /** The depth that the shape has when left alone. */
  public static final long NATURAL_DEPTH = 0;

  public static final long MAX_ITEMS = 1L << 48;

  private static final int PLAIN_BLOCK = 1 << 15;
  private static final int REALISTIC_BLOCK = 1 << 12;
  private static final int LONG_SPINE = 1_000;

  /** Throws {@link IllegalArgumentException}, with a message for users, if there is no such one. */
  public SyntheticDocument {
    if (!shape.supports(notation)) {
      throw new IllegalArgumentException(
          shape + " is one tree, so it has no JSON Lines form: records and threads have");
    }
    if (items < 2 || items > MAX_ITEMS) {
      throw new IllegalArgumentException("a document has from 2 to " + MAX_ITEMS + " items");
    }
    if (depth != NATURAL_DEPTH && depth < 2) {
      throw new IllegalArgumentException("a depth is at least 2");
    }
  }

  /** A document of about {@code bytes} bytes: within 1% from a megabyte up. */
  public static SyntheticDocument ofSize(
      Shape shape, Notation notation, long bytes, long depth, long seed) {
    // A sample of blocks would meet long spines unevenly, and one spine has the same bytes an item.
    long sampledDepth = shape.isDeep() && depth > LONG_SPINE ? NATURAL_DEPTH : depth;
    SyntheticDocument document = new SyntheticDocument(shape, notation, 256, sampledDepth, seed);
    // Bytes per item depend a little on the size, so the first estimate is refined once.
    for (int round = 0; round < 2; round++) {
      long items = Math.round((double) bytes / document.text().estimatedBytes() * document.items);
      document = new SyntheticDocument(shape, notation, Math.max(2, items), sampledDepth, seed);
    }
    return new SyntheticDocument(shape, notation, document.items, depth, seed);
  }

  @Override
  public BlockText text() {
    Topology topology = topology();
    return new BlockText(topology.blocks(), (buffer, block) -> write(topology, block, buffer));
  }

  /** A deep plain shape needs no pass, because it is {@linkplain PaddedSpines padded}. */
  @Override
  public SeekableText seekable() {
    return spines() > 0
        ? PaddedSpines.of(this, (Spines) topology(), PLAIN_BLOCK)
        : text().measured();
  }

  /** How many spines lie side by side under the root of a deep plain shape; otherwise 0. */
  public long spines() {
    return !shape.isRealistic() && topology() instanceof Spines spines ? spines.count() : 0;
  }

  /** Visits the items of one of the {@link #spines}, in document order. */
  public void walkSpine(long spine, ItemVisitor visitor) {
    ((Spines) topology()).walkSpine(Objects.checkIndex(spine, spines()), visitor);
  }

  public Fields fields() {
    return new Fields(seed);
  }

  /** Visits every item in document order, on this thread. */
  public void walk(ItemVisitor visitor) {
    Topology topology = topology();
    for (long block = 0, blocks = topology.blocks(); block < blocks; block++) {
      walk(topology, block, visitor);
    }
  }

  private static void walk(Topology topology, long block, ItemVisitor visitor) {
    if (block == 0) {
      visitor.open(0, -1, 0, true, false);
    }
    topology.walk(block, visitor);
    if (block == topology.blocks() - 1) {
      visitor.close(0, 0, false);
    }
  }

  private void write(Topology topology, long block, TextBuffer buffer) {
    walk(topology, block, ItemWriter.of(shape, notation, fields(), buffer));
  }

  private Topology topology() {
    int block = shape.isRealistic() ? REALISTIC_BLOCK : PLAIN_BLOCK;
    boolean natural = depth == NATURAL_DEPTH;
    return switch (shape) {
      case BALANCED ->
          new CompleteTree(items, natural ? 4 : CompleteTree.fanOutFor(items, depth), block);
      case RANDOM, THREADS -> new RandomWalk(items, natural ? 64 : depth, block, fields());
      case RECORDS -> new RandomWalk(items, natural ? 4 : depth, block, fields());
      case CHAIN, VERSIONS -> new Spines(items, depth, false, false, block);
      case CATERPILLAR -> new Spines(items, depth, true, true, block);
      case LEFT_COMB -> new Spines(items, depth, false, true, block);
      case RIGHT_COMB -> new Spines(items, depth, true, false, block);
    };
  }

  @Override
  public String kind() {
    return shape + "." + notation;
  }

  @Override
  public String label() {
    return "%s-%s-%d-%d-%d".formatted(shape, notation, items, depth, seed);
  }
}
