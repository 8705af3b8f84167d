package io.spinecut.tree;

import java.util.regex.Pattern;

/** The names under which 3.10 may follow 3.9. They can only make a query or an ingest stop. */
public final class VersionNames {
  private static final Pattern ENDING =
      Pattern.compile(
          "((?i:(?<!con)(?<!\\b(a|di|in|re))versions?|(?<!\\p{L})ver)|(?<=\\p{Ll})Ver)"
              + "(?i:\\P{L}*(no|nr|number|id))?\\P{L}*$");

  private VersionNames() {}

  /** As {@code appVersion} and {@code version_no} are, and {@code conversion} is not. */
  public static boolean matches(String name) {
    return ENDING.matcher(name).find();
  }
}
