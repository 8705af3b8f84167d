package io.spinecut.tree.spine;

import io.spinecut.tree.JsonType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The spine cut: which open runs meet which close runs, and in which chunk.
 *
 * <p>The chunks with unclosed opens form a stack. Each chunk's closes take levels off its top, and
 * every step exhausts either those closes or the top chunk, so p chunks make fewer than 2p pairs
 * however deep the document is. Of each pair, the lighter run moves to the other's chunk.
 */
public final class SpinePlan {
  private final List<DraftReport> drafts;
  private final List<ChunkPlan> chunks = new ArrayList<>();
  private final List<PlacedPiece> pieces = new ArrayList<>();
  private final ArrayDeque<OpenRun> stack = new ArrayDeque<>();
  private final long outerDepth;
  private long depth;
  private long extraCloses;

  /**
   * A piece that starts in one chunk's slice, under {@code depth} nodes, and is stored in a slot.
   *
   * @param pair its runs, or null if it is the slice's middle
   */
  public record PlacedPiece(
      int start, long depth, ChunkPlan.@Nullable Pair pair, int chunk, int slot) {
    /** The slice that it ends in. */
    public int end() {
      return pair == null ? start : pair.closes().source();
    }

    int levels() {
      return pair == null ? 0 : pair.opens().levels();
    }
  }

  /** The opens of a chunk that are still unclosed. */
  private static final class OpenRun {
    final int chunk;
    final Set<JsonType> requiredOfInnermost = EnumSet.noneOf(JsonType.class);
    int levels;

    /** Whether any piece lies inside the innermost of them. */
    boolean enclosesPiece;

    OpenRun(int chunk, int levels) {
      this.chunk = chunk;
      this.levels = levels;
    }
  }

  private SpinePlan(List<DraftReport> drafts, long outerDepth) {
    this.drafts = drafts;
    this.outerDepth = outerDepth;
    depth = outerDepth;
  }

  /** Plans the drafts of a document, or of a prefix of one, given in file order. */
  public static SpinePlan of(List<DraftReport> drafts) {
    return of(drafts, 0);
  }

  /** The same for a document whose nodes are to be counted so much deeper. */
  public static SpinePlan of(List<DraftReport> drafts, long outerDepth) {
    SpinePlan plan = new SpinePlan(List.copyOf(drafts), outerDepth);
    for (int chunk = 0; chunk < drafts.size(); chunk++) {
      plan.add(chunk);
    }
    // A middle comes before the pair that starts at its depth, since it has no levels.
    plan.pieces.sort(
        Comparator.comparingInt(PlacedPiece::start)
            .thenComparingLong(PlacedPiece::depth)
            .thenComparingInt(PlacedPiece::levels));
    return plan;
  }

  public int chunkCount() {
    return chunks.size();
  }

  public ChunkPlan chunk(int chunk) {
    return chunks.get(chunk);
  }

  /** Opens that nothing closes. */
  public long unclosed() {
    return depth - outerDepth;
  }

  /** Closes that nothing opens. */
  public long extraCloses() {
    return extraCloses;
  }

  /** The pieces in preorder. */
  public List<PlacedPiece> pieces() {
    return pieces;
  }

  private void add(int chunk) {
    DraftReport draft = drafts.get(chunk);
    ChunkPlan plan = new ChunkPlan(chunk);
    chunks.add(plan);
    int closed = 0;
    while (closed < draft.closes() && !stack.isEmpty()) {
      closed += pair(chunk, closed);
    }
    extraCloses += draft.closes() - closed;
    plan.middleDepth = depth;
    if (draft.hasMiddle) {
      place(new PlacedPiece(chunk, depth, null, chunk, 0));
    }
    OpenRun outer = stack.peek();
    Requirement requirement = draft.requirement;
    // Only the first claim of each type about a node can be the first error in the file.
    if (outer != null && requirement != null && outer.requiredOfInnermost.add(requirement.type())) {
      chunks.get(outer.chunk).checks.add(new ChunkPlan.Check(outer.levels - 1, chunk, requirement));
    }
    if (draft.opens() > 0) {
      stack.push(new OpenRun(chunk, draft.opens()));
      depth += draft.opens();
    }
  }

  /** Pairs the chunk's next closes with the top of the stack, and returns how many levels met. */
  private int pair(int closer, int firstClose) {
    OpenRun open = stack.element();
    int levels = Math.min(open.levels, drafts.get(closer).closes() - firstClose);
    open.levels -= levels;
    depth -= levels;
    long openWeight = drafts.get(open.chunk).openCost.weight(open.levels, levels);
    long closeWeight = drafts.get(closer).closeCost.weight(firstClose, levels);
    int target = openWeight < closeWeight ? closer : open.chunk;
    ChunkPlan.Pair pair =
        new ChunkPlan.Pair(
            new Run(open.chunk, target, true, open.levels, levels),
            new Run(closer, target, false, firstClose, levels),
            depth,
            open.enclosesPiece);
    List<ChunkPlan.Pair> pairs = chunks.get(target).pairs;
    int slot = pairs.size() + (drafts.get(target).hasMiddle ? 1 : 0);
    pairs.add(pair);
    chunks.get(pair.moved().source()).outgoing.add(pair.moved());
    open.requiredOfInnermost.clear();
    if (open.levels == 0) {
      stack.pop();
    }
    place(new PlacedPiece(/* start= */ open.chunk, depth, pair, /* chunk= */ target, slot));
    return levels;
  }

  private void place(PlacedPiece piece) {
    pieces.add(piece);
    if (!stack.isEmpty()) {
      stack.element().enclosesPiece = true;
    }
  }
}
