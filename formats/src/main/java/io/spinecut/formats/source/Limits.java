package io.spinecut.formats.source;

/** The stated limits on a source. Sizes count UTF-8 bytes. */
public final class Limits {
  /** The longest XML name or reference, and the longest JSON key or number. */
  public static final int NAME_BYTES = 16 << 10;

  /** No text, comment or string is cut within this many bytes of its start. */
  public static final int UNCUT_VALUE_BYTES = 64 << 10;

  /** The longest tag with its attributes, the longest prolog, and the largest DTD file. */
  public static final int MARKUP_BYTES = 16 << 20;

  /** The longest run of white space between two JSON tokens. */
  public static final int JSON_SPACE_BYTES = 4 << 20;

  /** The most that one reference expands to, and the allowance on top of the ratio. */
  public static final int EXPANSION_BYTES = 8 << 20;

  /** How many times its own size any prefix of a document may expand to. */
  public static final int EXPANSION_RATIO = 100;

  public static final int ENTITY_NESTING = 64;

  /** The most that a DTD's default attributes add to one element. */
  public static final int DEFAULT_ATTRIBUTE_BYTES = 4 << 10;

  /** The most characters that all references to parameter entities expand to. */
  public static final int PARAMETER_EXPANSION_CHARS = 16 << 20;

  /** The JDK's parser takes time by the square of one element's declared attributes. */
  public static final int DECLARED_ATTRIBUTES = 10_000;

  /** The most for all declarations of attributes, times the attributes of the element with most. */
  public static final long ATTRIBUTE_SEARCHES = 200_000_000;

  /** The most that a DTD's entities and attributes take as they are sent with each slice. */
  public static final int DECLARED_BYTES = 24 << 20;

  /** The longest reference that counts as one byte of a tag. An export needs no longer one. */
  public static final int SHORT_REFERENCE_BYTES = 5;

  private Limits() {}

  /** How many bytes of a tag in UTF-8, as exports are, count toward {@link #MARKUP_BYTES}. */
  public static int countedBytes(byte[] bytes, int from, int to) {
    int counted = 0;
    for (int at = from; at < to; at++, counted++) {
      if (bytes[at] == '&') {
        int limit = Math.min(to, at + SHORT_REFERENCE_BYTES);
        int end = at + 1;
        while (end < limit && bytes[end] != ';') {
          end++;
        }
        at = end < limit ? end : at;
      }
    }
    return counted;
  }
}
