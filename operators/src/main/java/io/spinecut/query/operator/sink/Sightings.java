package io.spinecut.query.operator.sink;

import io.spinecut.tree.StringKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * For each {@link StringKind} among some values, the earliest value, and the earliest of another
 * form, or for timestamps of two others. That is the same in whatever order the values are added.
 */
public final class Sightings {
  /** The position of a value that is on no node's row. Those go by their text. */
  public static final long NOWHERE = Long.MAX_VALUE;

  public static final Comparator<Sighting> EARLIEST_FIRST =
      Comparator.comparingLong(Sighting::position)
          .thenComparing(Sighting::text)
          .thenComparingInt(Sighting::form);

  /**
   * One value.
   *
   * @param name of its node, or ""
   * @param text its start
   */
  public record Sighting(int form, long position, String name, String text) {
    public StringKind kind() {
      return StringKind.of(form);
    }
  }

  /** Earliest first. */
  private final List<Sighting> kept = new ArrayList<>();

  private static int mostForms(StringKind kind) {
    return switch (kind) {
      case TIMESTAMP -> 3;
      case TIME_OF_DAY -> 6; // All that it has.
      default -> 2;
    };
  }

  public void add(Sighting next) {
    kept.add(next);
    kept.sort(EARLIEST_FIRST);
    List<Sighting> alike = of(next.kind()).toList();
    for (int at = 1; at < alike.size(); at++) {
      int form = alike.get(at).form;
      if (alike.subList(0, at).stream().anyMatch(it -> it.form == form)) {
        kept.remove(kept.lastIndexOf(alike.get(at)));
      }
    }
    of(next.kind())
        .skip(mostForms(next.kind()))
        .toList()
        .forEach(it -> kept.remove(kept.lastIndexOf(it)));
  }

  /** Whether a value of this form would change nothing, if it came at a position or later. */
  boolean covers(int form, long position) {
    StringKind kind = StringKind.of(form);
    for (int at = 0, forms = 0; at < kept.size() && kept.get(at).position < position; at++) {
      Sighting earlier = kept.get(at);
      if (earlier.form == form || (earlier.kind() == kind && ++forms == mostForms(kind))) {
        return true;
      }
    }
    return false;
  }

  /** Earliest first. */
  public List<Sighting> all() {
    return kept;
  }

  public Stream<Sighting> of(StringKind kind) {
    return kept.stream().filter(it -> it.kind() == kind);
  }

  public boolean has(StringKind kind) {
    return of(kind).findAny().isPresent();
  }

  /** Whether there are strings, and all but placeholders are of one kind. */
  public boolean areAll(StringKind kind) {
    return has(kind) && areAll(it -> it == kind);
  }

  public boolean areAll(Predicate<StringKind> kinds) {
    return kept.stream().map(Sighting::kind).allMatch(kinds.or(it -> it == StringKind.PLACEHOLDER));
  }
}
