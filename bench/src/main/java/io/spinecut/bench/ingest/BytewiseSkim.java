package io.spinecut.bench.ingest;

/**
 * The design that lost to the masks of the product's skimmers: a state machine that looks at every
 * byte. It finds only the final depth, and knows nothing of comments or CDATA, so it does less.
 */
final class BytewiseSkim {
  private BytewiseSkim() {}

  static long xmlDepth(byte[] source) {
    long depth = 0;
    boolean inTag = false;
    byte quote = 0;
    for (int at = 0; at < source.length; at++) {
      byte next = source[at];
      if (quote != 0) {
        quote = next == quote ? 0 : quote;
      } else if (next == '<') {
        inTag = source[at + 1] != '?';
        depth += source[at + 1] == '/' ? -1 : inTag ? 1 : 0;
      } else if (inTag && next == '>') {
        inTag = false;
        depth -= source[at - 1] == '/' ? 1 : 0;
      } else if (inTag && (next == '"' || next == '\'')) {
        quote = next;
      }
    }
    return depth;
  }

  static long jsonDepth(byte[] source) {
    long depth = 0;
    boolean inString = false;
    for (int at = 0; at < source.length; at++) {
      byte next = source[at];
      if (next == '"') {
        inString = !inString;
      } else if (inString) {
        at += next == '\\' ? 1 : 0;
      } else if (next == '[' || next == '{') {
        depth++;
      } else if (next == ']' || next == '}') {
        depth--;
      }
    }
    return depth;
  }
}
