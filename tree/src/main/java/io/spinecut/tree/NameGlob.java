package io.spinecut.tree;

import java.util.Arrays;

/** Patterns for documents' names, in which {@code *} is any characters and {@code ?} is one. */
public final class NameGlob {
  private NameGlob() {}

  /** It takes at most the product of the two lengths. */
  public static boolean matches(String glob, String name) {
    int at = 0;
    int afterStar = -1;
    int resumed = 0;
    for (int next = 0; next < name.length(); ) {
      char wanted = at < glob.length() ? glob.charAt(at) : 0;
      if (wanted == '*') {
        afterStar = ++at;
        resumed = next;
      } else if (at < glob.length() && (wanted == '?' || wanted == name.charAt(next))) {
        at++;
        next++;
      } else if (afterStar < 0) {
        return false;
      } else {
        at = afterStar;
        next = ++resumed;
      }
    }
    return glob.substring(at).chars().allMatch(it -> it == '*');
  }

  /** Whether the name matches one of several globs, which commas separate. */
  public static boolean matchesAny(String globs, String name) {
    return Arrays.stream(globs.split(",", -1)).anyMatch(glob -> matches(glob, name));
  }

  /** What every name that matches starts with. */
  public static String prefix(String glob) {
    return glob.split("[*?]", 2)[0];
  }
}
