package io.spinecut.query.projection;

import io.spinecut.query.logical.Expr;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records which columns of one side's rows a query reads. */
final class ColumnUses {
  private final Set<String> visited = new HashSet<>();
  private final Set<String> whole = new HashSet<>();
  private final Set<Total> totals = new HashSet<>();

  private final Set<Reach> reaches = new HashSet<>();

  /** The nodes that a path of names leads to from a row. The row's own path is empty. */
  final class Place {
    private final String path;

    private Place(String path) {
      this.path = path;
    }

    /** Null if the step leads inside a column that has to be whole. */
    @Nullable Place after(Expr.Step step) {
      if (!ColumnPaths.leadsToColumn(step) || (path.isEmpty() && ColumnPaths.isToItems(step))) {
        needWhole();
        return null;
      }
      String next = Spelling.of(Paths.unfiltered(List.of(step)).getFirst());
      var place = new Place(path.isEmpty() ? next : path + "/" + next);
      visited.add(place.path);
      return place;
    }

    void need(Reach reach) {
      reaches.add(reach);
    }

    void needWhole() {
      if (!path.isEmpty()) {
        whole.add(path);
      }
    }
  }

  void need(Total total) {
    totals.add(total);
  }

  Place row() {
    return new Place("");
  }

  /** A member that is only passed through or tested for needs no more than what is read in it. */
  ColumnPaths paths() {
    Stream<String> ends =
        visited.stream().filter(it -> visited.stream().noneMatch(other -> isBelow(other, it)));
    return new ColumnPaths(
        Stream.concat(ends, whole.stream())
            .filter(it -> whole.stream().noneMatch(other -> isBelow(it, other)))
            // A list whose items are whole is whole.
            .map(it -> it.replaceFirst("(/_)+$", ""))
            .toList(),
        totals,
        reaches);
  }

  private static boolean isBelow(String path, String other) {
    return path.startsWith(other + "/");
  }
}
