package io.spinecut.cluster.remote;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the files of a backup are called, as regular expressions. */
public final class BackupNames {
  public static final String INDEX = "[0-9]{8}T[0-9]{9}Z-[0-9a-f]{12}";
  public static final String FILE = "[0-9a-f]{1,64}-(chunk|manifest)-[0-9]+-[0-9]+-[0-9a-f]{8}";

  private static final Pattern EITHER =
      Pattern.compile("(?i)(backups|pending)[/\\\\.]++" + INDEX + "|" + FILE);

  /** A server may decode a URL more than once. */
  private static final Pattern ESCAPE = Pattern.compile("%(?:25)*+(\\p{XDigit}{2})");

  private BackupNames() {}

  /** Whether a URL names such a file, under any prefix and by any protocol. */
  static boolean occurIn(String url) {
    String decoded =
        ESCAPE
            .matcher(url)
            .replaceAll(it ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(it.group(1), 16))));
    return EITHER.matcher(decoded).find();
  }
}
