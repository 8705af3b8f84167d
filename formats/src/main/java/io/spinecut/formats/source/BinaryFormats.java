package io.spinecut.formats.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.spinecut.tree.error.SpinecutException;
import java.util.Map;

/** Names the format of a binary file that was about to be read as text. */
final class BinaryFormats {
  private static final int EXAMINED_BYTES = 64;
  private static final String CONVERT = ", which can't be read: convert it to Parquet";
  private static final Map<String, String> BY_SIGNATURE =
      Map.of(
          "ORC", "ORC" + CONVERT,
          "Obj\1", "Avro" + CONVERT,
          "ARROW1", "Arrow" + CONVERT,
          "PAR1", "Parquet: give --format parquet");

  private BinaryFormats() {}

  /** A heading may start with a signature too, so it takes a byte that no text has as well. */
  static void refuse(byte[] head) {
    String start = new String(head, 0, Math.min(head.length, EXAMINED_BYTES), ISO_8859_1);
    BY_SIGNATURE.forEach((signature, advice) -> {
      // 1 is Hive's separator.
      if (start.startsWith(signature) && start.chars().anyMatch(c -> c < '\t' && c != 1)) {
        throw SpinecutException.invalid("UNKNOWN_FORMAT", "The source is " + advice);
      }
    });
  }
}
