package io.spinecut.cli.command;

import io.spinecut.cli.Terminal;
import io.spinecut.tree.SpinecutException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** The QUERY argument. */
final class QueryText {
  static final String HELP = "XPath 3.1, or - to read it from standard input.";

  /** Past any query that the parser accepts, so that it is the one to refuse. */
  private static final int MOST_BYTES = 4 << 20;

  private QueryText() {}

  static String resolve(String argument, Terminal terminal) throws IOException {
    // The JVM puts this character wherever it could not decode an argument.
    if (argument.indexOf('\uFFFD') >= 0) {
      throw SpinecutException.invalid(
          "BAD_ENCODING",
          "the query is not in this locale's encoding; pass - and pipe it as UTF-8");
    }
    if (!argument.equals("-")) {
      return argument;
    }
    ByteBuffer bytes = ByteBuffer.wrap(terminal.in().readNBytes(MOST_BYTES));
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException e) {
      throw SpinecutException.invalid("BAD_ENCODING", "the query is not UTF-8");
    }
  }
}
