package io.spinecut.query.materialize;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A scalar that rows have at most once, with its values in a sample of them.
 *
 * @param path from a row
 * @param values those that aren't empty
 */
record SampledColumn(String path, List<String> values) {
  /** A sample has no more of a value. */
  static final int LONGEST = 100;

  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?([eE][+-]?[0-9]+)?");
  private static final Pattern INTEGER = Pattern.compile("[0-9]{1,18}");
  private static final Pattern TIME = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}.{0,26}");

  /** Such a value can be written between quotes as it is. */
  private static final Pattern WORD = Pattern.compile("[\\p{L}0-9 _.:/@+=#-]{1,99}");

  private static final Pattern NAME_OF_ID = Pattern.compile(".*(id|Id|ID)");
  private static final int FEWEST_VALUES = 12;
  private static final int MOST_PROBES = 40;
  private static final double BYTES_OF_TIME = 5;

  long distinct() {
    return values.stream().distinct().count();
  }

  double meanLength() {
    return values.stream().mapToInt(String::length).average().orElse(0);
  }

  private boolean allMatch(Pattern pattern) {
    return values.stream().allMatch(pattern.asMatchPredicate());
  }

  boolean hasIntegers() {
    return allMatch(INTEGER);
  }

  /** About how many bytes a value is stored in. One that repeats is a number in a dictionary. */
  double storedBytes() {
    if (2 * distinct() <= values.size()) {
      return Math.log((double) distinct() + 1) / Math.log(256);
    }
    return allMatch(TIME) ? BYTES_OF_TIME : allMatch(NUMBER) ? meanLength() / 2 : meanLength();
  }

  /** Whether it has many values, and they are neither times, fractions nor prose. */
  boolean mayBeKey() {
    return values.size() >= FEWEST_VALUES
        && 3 * distinct() >= values.size()
        && values.stream().allMatch(it -> it.length() < LONGEST)
        && 2L * probes().size() >= Math.min(distinct(), MOST_PROBES)
        && !allMatch(TIME)
        && (hasIntegers() || !allMatch(NUMBER));
  }

  /** Numbers are taken for amounts, unless their name says otherwise, and phrases for titles. */
  boolean mayNameSomething() {
    return mayBeKey()
        && values.stream().noneMatch(it -> it.contains(" "))
        && (!hasIntegers() || NAME_OF_ID.matcher(path).matches());
  }

  /** Some of its values, to look for in the whole document. */
  List<String> probes() {
    return values.stream().distinct().filter(WORD.asMatchPredicate()).limit(MOST_PROBES).toList();
  }

  /** Whether its values look like those of another. Small amounts are among dense IDs too. */
  boolean resembles(SampledColumn id) {
    return hasIntegers() || id.hasIntegers()
        ? hasIntegers()
            && id.hasIntegers()
            && 8 * largest() >= id.largest()
            && largest() <= 2 * id.largest()
        : 2 * meanLength() >= id.meanLength() && meanLength() <= 2 * id.meanLength();
  }

  private double largest() {
    return values.stream().mapToDouble(Double::parseDouble).max().orElseThrow();
  }
}
