package io.spinecut.tree.spine;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.file.StoredFormat;
import java.util.ArrayList;
import java.util.List;

/**
 * One chunk's share of a {@link SpinePlan}. The chunk's pieces are its draft's balanced middle, if
 * that isn't empty, and then its pairs.
 */
public final class ChunkPlan {
  public final List<Pair> pairs = new ArrayList<>();
  final List<Run> outgoing = new ArrayList<>();
  public final List<Check> checks = new ArrayList<>();

  /** How many nodes enclose the middle. */
  public long middleDepth;

  private final int chunk;

  /**
   * Two runs that make a piece.
   *
   * @param depth how many nodes enclose it
   * @param hasHole whether other pieces lie between the runs
   */
  public record Pair(Run opens, Run closes, long depth, boolean hasHole) {
    public Run moved() {
      return opens.moves() ? opens : closes;
    }
  }

  /** A later chunk's requirement of one of this draft's unmatched opens. */
  public record Check(int level, int chunk, Requirement requirement) {}

  ChunkPlan(int chunk) {
    this.chunk = chunk;
  }

  public int chunk() {
    return chunk;
  }

  /** The runs that other drafts send here, at most one from each. */
  public List<Run> incoming() {
    return pairs.stream().map(Pair::moved).toList();
  }

  /** The runs that this draft sends away, at most one to each chunk. */
  public List<Run> outgoing() {
    return List.copyOf(outgoing);
  }

  public byte[] toBytes() {
    return StoredFormat.CHUNK_PLAN.write(out -> {
      out.writeVarint(chunk);
      out.writeVarint(middleDepth);
      out.writeVarint(pairs.size());
      for (Pair pair : pairs) {
        pair.opens().write(out);
        pair.closes().write(out);
        out.writeVarint(pair.depth());
        out.writeBoolean(pair.hasHole());
      }
      out.writeVarint(outgoing.size());
      outgoing.forEach(run -> run.write(out));
      out.writeVarint(checks.size());
      for (Check check : checks) {
        out.writeVarint(check.level());
        out.writeVarint(check.chunk());
        check.requirement().write(out);
      }
    });
  }

  public static ChunkPlan fromBytes(byte[] bytes) {
    ByteReader in = StoredFormat.CHUNK_PLAN.read(bytes);
    ChunkPlan plan = new ChunkPlan(in.readCount());
    plan.middleDepth = in.readVarint();
    for (int left = in.readCount(); left > 0; left--) {
      plan.pairs.add(new Pair(Run.read(in), Run.read(in), in.readVarint(), in.readBoolean()));
    }
    for (int left = in.readCount(); left > 0; left--) {
      plan.outgoing.add(Run.read(in));
    }
    for (int left = in.readCount(); left > 0; left--) {
      plan.checks.add(new Check(in.readCount(), in.readCount(), Requirement.read(in)));
    }
    return plan;
  }
}
