package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import io.spinecut.query.syntax.Parser;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** The QUERY argument. */
final class QueryText {
  static final String HELP = "XPath 3.1, or - to read it from standard input.";

  /** A character takes at most four. */
  private static final int MOST_BYTES = 4 * Parser.MAX_LENGTH;

  private QueryText() {}

  /** Returns an argument, unless it was damaged on the way in. */
  static String decoded(String argument) {
    // The JVM puts this character wherever it could not decode an argument.
    if (argument.indexOf('\uFFFD') >= 0) {
      throw SpinecutException.invalid(
          "BAD_ENCODING",
          "the query is not in this locale's encoding; pass - and pipe it as UTF-8, or use --params");
    }
    return argument;
  }

  static String resolve(String argument, Terminal terminal) throws IOException {
    if (!decoded(argument).equals("-")) {
      return argument;
    }
    ByteBuffer bytes = ByteBuffer.wrap(terminal.in().readNBytes(MOST_BYTES + 1));
    if (bytes.remaining() > MOST_BYTES) {
      throw SpinecutException.invalid(
          "QUERY_TOO_LONG", "a query has at most " + Parser.MAX_LENGTH + " characters");
    }
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString().replace("\r\n", "\n");
    } catch (CharacterCodingException e) {
      throw SpinecutException.invalid("BAD_ENCODING", "the query is not UTF-8");
    }
  }
}
