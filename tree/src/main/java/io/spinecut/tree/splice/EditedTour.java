package io.spinecut.tree.splice;

import io.spinecut.tree.TileLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stretches that an update leaves, and the chunk that each goes to, as far as the inspections
 * so far tell. A new chunk is named by the old one whose place it takes.
 *
 * <p>Texts that come to meet must be one node, whose open and close are in one piece. So those at
 * the two ends move to the chunk of the stretch before them. Any between them move too if they are
 * small, and otherwise stay where they are, as fragments.
 */
final class EditedTour {
  private static final int MOST_MOVED = 16;

  /** A stretch of the new version. */
  static final class Part {
    final int piece;
    final Ends ends;
    Stretch stretch;
    int destination;
    boolean continuesText;
    boolean leavesTextOpen;

    /** Whether something has been left out between it and the part before. */
    private boolean followsGap;

    /** Its first text, if that has gone to another chunk. */
    private @Nullable Part head;

    private Part(int piece, Stretch stretch, Ends ends) {
      this.piece = piece;
      this.stretch = stretch;
      this.ends = ends;
      this.destination = stretch.chunk();
    }
  }

  /** The chunks that can't stay as they are. */
  final SortedSet<Integer> changed = new TreeSet<>();

  /** Those too, and the others whose ends have to be known. */
  final SortedSet<Integer> needed = new TreeSet<>();

  private final List<Part> parts = new ArrayList<>();
  private final Map<Integer, Part> afterHoles = new HashMap<>();

  /**
   * @param ends of each piece whose chunk has been inspected
   */
  EditedTour(Tour tour, Set<Integer> edited, Map<Integer, List<Ends>> ends, boolean isXml) {
    changed.addAll(edited);
    gather(tour, ends);
    if (isXml) {
      findNeighbours();
      joinTexts();
    }
    needed.addAll(changed);
  }

  List<Part> parts() {
    return parts.stream()
        .flatMap(part -> part.head == null ? Stream.of(part) : Stream.of(part.head, part))
        .toList();
  }

  private void gather(Tour tour, Map<Integer, List<Ends>> known) {
    boolean isInGap = false;
    for (int at = 0; at < tour.stretches.size(); at++) {
      Stretch stretch = tour.stretches.get(at);
      int piece = tour.number(stretch);
      List<Ends> sides = known.getOrDefault(piece, List.of(Ends.UNKNOWN, Ends.UNKNOWN));
      Ends ends = stretch.from() == 0 ? sides.getFirst() : sides.getLast();
      if (sides.size() == 1 && tour.extent(stretch).levels() > 0) {
        while (tour.stretches.get(++at).piece() != stretch.piece()) {
          changed.add(tour.stretches.get(at).chunk());
        }
        stretch = stretch.between(0, tour.stretches.get(at).to());
      }
      if (ends.head() == Ends.Kind.NONE) {
        changed.add(stretch.chunk());
        isInGap = true;
        continue;
      }
      var part = new Part(piece, stretch, ends);
      part.followsGap = isInGap;
      if (stretch.from() > 0) {
        afterHoles.put(piece, part);
        if (isInGap && parts.getLast().piece == piece) {
          // Its hole is empty now.
          changed.add(stretch.chunk());
        }
      }
      parts.add(part);
      isInGap = false;
    }
  }

  /** On each side of an edit, the parts up to the first that has more than text. */
  private void findNeighbours() {
    int covered = 0;
    for (int at = 1; at < parts.size(); at++) {
      Part part = parts.get(at);
      boolean isEdited =
          part.followsGap || part.ends.isHeadEdited() || parts.get(at - 1).ends.isTailEdited();
      if (isEdited && at > covered) {
        int first = at - 1;
        while (parts.get(first).ends.isOnlyText()) {
          first--;
        }
        covered = nextWithMoreThanText(at);
        parts.subList(first, covered + 1).forEach(it -> needed.add(it.stretch.chunk()));
      }
    }
  }

  /** The document's node opens in the first part and closes in the last, so there is one. */
  private int nextWithMoreThanText(int from) {
    int at = from;
    while (parts.get(at).ends.isOnlyText()) {
      at++;
    }
    return at;
  }

  private void joinTexts() {
    for (int at = 0, next; at < parts.size() - 1; at = next) {
      next = nextWithMoreThanText(at + 1);
      Part before = parts.get(at);
      Part after = parts.get(next);
      List<Part> texts = new ArrayList<>(parts.subList(at + 1, next));
      boolean isOnlyChild =
          before.ends.tail() == Ends.Kind.INSIDE_OF_ELEMENT
              && after.ends.head() == Ends.Kind.INSIDE_OF_ELEMENT;
      if (before.ends.tail() == Ends.Kind.TEXT) {
        texts.addFirst(before);
      }
      boolean endsInAfter = after.ends.head() == Ends.Kind.TEXT;
      if (texts.size() + (endsInAfter ? 1 : 0) > (isOnlyChild ? 0 : 1)) {
        if (endsInAfter) {
          texts.add(headOf(after));
        }
        changed.add(before.stretch.chunk());
        join(texts, before.destination);
      }
    }
  }

  /** A text that goes on in the hole takes all of its piece along. */
  private Part headOf(Part part) {
    long end = part.ends.headEnd();
    if (end < 0) {
      return part;
    }
    Part head = new Part(part.piece, part.stretch.between(part.stretch.from(), end), part.ends);
    part.stretch = part.stretch.between(end, part.stretch.to());
    part.head = head;
    return head;
  }

  private void join(List<Part> texts, int destination) {
    int last = texts.size() - 1;
    List<Part> middle = texts.subList(Math.min(1, last), last);
    boolean movesAll =
        middle.size() <= MOST_MOVED
            && middle.stream().mapToLong(it -> it.ends.textBytes()).sum()
                <= TileLimits.DEFAULT.fragmentBytes();
    for (int at = 0; at <= last; at++) {
      Part text = texts.get(at);
      changed.add(text.stretch.chunk());
      text.continuesText |= at > 0;
      text.leavesTextOpen |= at < last;
      if (movesAll || at == 0 || at == last) {
        text.destination = destination;
      }
    }
    Part end = texts.getLast();
    if (end.ends.headEnd() < 0) {
      Objects.requireNonNull(afterHoles.get(end.piece)).destination = destination;
    }
  }
}
