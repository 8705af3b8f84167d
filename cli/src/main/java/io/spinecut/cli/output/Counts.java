package io.spinecut.cli.output;

/** Counts in sentences. */
public final class Counts {
  private Counts() {}

  /** "1 chunk", "2 chunks". */
  public static String of(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }
}
