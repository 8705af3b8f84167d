package io.spinecut.tree.write;

import io.spinecut.tree.TileLimits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.file.BlobFile;
import io.spinecut.tree.file.BlobWriter;
import io.spinecut.tree.file.StoredFormat;
import io.spinecut.tree.spine.ChunkPlan;
import io.spinecut.tree.spine.ChunkReport;
import io.spinecut.tree.spine.Run;
import io.spinecut.tree.spine.SpinePlan;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * What a {@link TokenSink} wrote: a slice's balanced middle as finished tiles, and its unmatched
 * closes and opens as blocks of rows. Its operations are pure, give the same bytes every time, and
 * may run at once. Damage to the draft or to a run is a {@link SpinecutException} of kind CORRUPT.
 */
public final class Draft {
  private final BlobFile file;
  private final TileLimits limits;
  private final List<Block> closes;
  private final List<Block> opens;
  private final TileForest middle;
  private final Census census;
  private final boolean hasIdentity;

  private Draft(BlobFile file) {
    this.file = file;
    ByteReader index = file.index();
    limits = new TileLimits(index.readCount(), index.readCount(), index.readBoolean());
    closes = Block.readAll(file, index);
    opens = Block.readAll(file, index);
    middle = TileForest.read(index);
    census = Census.read(index);
    census.readForms(index, Integer.BYTES);
    hasIdentity = BlobFile.endsWithIdentity(index);
  }

  /** Whether its index ends with an {@linkplain BlobFile#identity identity}, which is optional. */
  public boolean hasIdentity() {
    return hasIdentity;
  }

  static void writeIndex(
      TileLimits limits,
      List<Block> closes,
      List<Block> opens,
      TileForest middle,
      Census census,
      ByteWriter out) {
    out.writeVarint(limits.rows());
    out.writeVarint(limits.fragmentBytes());
    out.writeBoolean(limits.alphabets());
    Block.writeAll(closes, out);
    Block.writeAll(opens, out);
    middle.write(out);
    census.write(out);
    census.writeForms(out);
  }

  /** Reads a draft, which must stay mapped while it is in use. */
  public static Draft of(MemorySegment bytes) {
    return new Draft(new BlobFile(bytes, StoredFormat.DRAFT));
  }

  /** Writes one outgoing run as bytes to ship. */
  public void extract(Run run, OutputStream out) {
    BlobWriter writer = new BlobWriter(out, StoredFormat.RUN);
    List<Block> blocks = blocks(run);
    if (blocks.stream().anyMatch(block -> !block.tiles().isEmpty())) {
      requireOwnParts();
    }
    blocks.replaceAll(block -> block.withTilesIn(writer).withRowsIn(writer));
    writer.finish(index -> {
      run.write(index);
      Block.writeAll(blocks, index);
    });
  }

  /** Writes the chunk file, given the extracted runs in the order of {@link ChunkPlan#incoming}. */
  public ChunkReport seal(ChunkPlan plan, List<MemorySegment> incoming, OutputStream out) {
    if (incoming.size() != plan.pairs.size()) {
      throw new IllegalArgumentException(
          incoming.size() + " runs for " + plan.pairs.size() + " pairs");
    }
    requireOwnParts();
    try (Arena arena = Arena.ofConfined()) {
      Sealer sealer = new Sealer(out, limits, census, arena);
      if (!middle.isEmpty()) {
        sealer.addMiddle(file, middle, plan.middleDepth);
      }
      for (int i = 0; i < incoming.size(); i++) {
        ChunkPlan.Pair pair = plan.pairs.get(i);
        List<Block> moved = readRun(pair.moved(), incoming.get(i));
        if (pair.opens().moves()) {
          sealer.addPair(pair, moved, blocks(pair.closes()));
        } else {
          sealer.addPair(pair, blocks(pair.opens()), moved);
        }
      }
      for (ChunkPlan.Check check : plan.checks) {
        sealer.check(check, Block.range(opens, check.level(), 1).getFirst());
      }
      return sealer.finish();
    }
  }

  /**
   * Writes the pieces of several drafts as one chunk, in preorder. Other chunks hold what lies
   * between the drafts, so each pair gets a hole. The report's depths mean nothing.
   */
  public static ChunkReport sealTogether(List<Draft> drafts, SpinePlan plan, OutputStream out) {
    Census drafted = new Census();
    drafts.forEach(draft -> drafted.merge(draft.census));
    try (Arena arena = Arena.ofConfined()) {
      Sealer sealer = new Sealer(out, drafts.getFirst().limits, drafted, arena);
      for (SpinePlan.PlacedPiece piece : plan.pieces()) {
        Draft first = drafts.get(piece.start());
        ChunkPlan.Pair pair = piece.pair();
        if (pair == null) {
          sealer.addMiddle(first.file, first.middle, piece.depth());
        } else {
          sealer.addPair(
              new ChunkPlan.Pair(pair.opens(), pair.closes(), piece.depth(), /* hasHole= */ true),
              first.blocks(pair.opens()),
              drafts.get(piece.end()).blocks(pair.closes()));
        }
      }
      return sealer.finish();
    }
  }

  /** Tiles are copied under a checksum that is blind to their parts. */
  private void requireOwnParts() {
    if (hasIdentity) {
      file.requireIdentity();
    }
  }

  private List<Block> blocks(Run run) {
    return Block.range(run.opens() ? opens : closes, run.first(), run.levels());
  }

  private static List<Block> readRun(Run expected, MemorySegment bytes) {
    BlobFile file = new BlobFile(bytes, StoredFormat.RUN);
    ByteReader index = file.index();
    Run run = Run.read(index);
    if (!run.equals(expected)) {
      throw new IllegalArgumentException("expected " + expected + " but got " + run);
    }
    return Block.readAll(file, index);
  }
}
