package io.spinecut.cli.output;

/** Keeps a document's text from acting on a terminal. */
public final class Printable {
  private Printable() {}

  /** The text on one line, with control characters written as escapes. */
  public static String of(String text) {
    StringBuilder line = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      switch (c) {
        case '\n' -> line.append("\\n");
        case '\r' -> line.append("\\r");
        case '\t' -> line.append("\\t");
        default -> line.append(Character.isISOControl(c) ? "\\u%04x".formatted((int) c) : c);
      }
    }
    return line.toString();
  }
}
