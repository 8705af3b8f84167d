package io.spinecut.query.lower.function;

import java.util.List;
import java.util.Set;

/**
 * What a rewrite may rely on about a built-in function. To declare any is to say that its result
 * depends only on what it {@link Takes}: not on a node's name, place or document. A query that
 * calls a function without traits reads no projection.
 */
public record Traits(Takes takes, Gives gives, Count count, Set<Flag> flags) {
  /** What it reads of its arguments. */
  public enum Takes {
    NOTHING,
    /** The context item's position, or the last. */
    POSITION,
    /** The effective Boolean value. */
    TRUTH,
    /** Only how many items there are. */
    SIZE,
    /** One value of each, or of the context item if it has none. More is an error. */
    VALUES,
    /** The values of the first, in any order. It may give another as it is. */
    BAG,
    /** The values, each by itself. Its results are in their order. */
    EACH,
    /** The items of the first in their order, and one value of each other. */
    LIST
  }

  /** What its results are. */
  public enum Gives {
    BOOLEAN,
    STRING,
    NUMBER,
    DURATION,
    /** Equal ones can be written in different zones. */
    TIME,
    UTC_TIME,
    /** Some of the values that it takes. Of equal ones, it gives the first. */
    VALUES,
    /** Some of the items that it takes, which may be nodes in any order. */
    ITEMS
  }

  /** How many results it has. */
  public enum Count {
    ONE,
    AT_MOST_ONE,
    ANY
  }

  /** What holds only for some. */
  public enum Flag {
    /** It fails only if an argument does. */
    NEVER_FAILS,
    /** A repeated item changes nothing. */
    IGNORES_REPEATS,
    /** It may refuse strings by what all those that reach it look like. */
    JUDGES_STRINGS,
    /** It treats a literal otherwise than the same value from elsewhere. */
    TELLS_LITERALS,
    /** It works with time zones or durations. */
    CALENDAR,
    /** A third argument names a place, and so a time zone. */
    TAKES_PLACE,
    /** Its results are equal just if they are written alike, so rows can be stored under them. */
    KEY
  }

  static Traits of(Takes takes, Gives gives, Count count, Flag... flags) {
    return new Traits(takes, gives, count, Set.copyOf(List.of(flags)));
  }

  /** Of a function of single values that gives nothing for nothing. */
  static Traits ofValues(Gives gives, Flag... flags) {
    return of(Takes.VALUES, gives, Count.AT_MOST_ONE, flags);
  }

  public boolean has(Flag flag) {
    return flags.contains(flag);
  }
}
