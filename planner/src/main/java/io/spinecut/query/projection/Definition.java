package io.spinecut.query.projection;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Program;
import io.spinecut.query.syntax.Parser;
import io.spinecut.tree.error.SpinecutException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which rows a projection has, and by which key. It names no version. */
public final class Definition {
  private static final int MOST_CHARACTERS = 250;
  private static final int ID_DIGITS = 8;

  private final String rowsText;
  private final String keyText;
  private final List<Side> sides;

  /**
   * Throws {@code BAD_PROJECTION}, or the parser's error.
   *
   * @param rows a path of names from the root, or two with a comma between
   * @param key for each of those, an expression that starts at a row
   */
  public Definition(String rows, String key) {
    this.rowsText = rows.strip();
    this.keyText = key.strip();
    List<Expr> paths = parse(rowsText);
    List<Expr> keys = parse(keyText);
    if (paths.size() != keys.size() || paths.isEmpty() || paths.size() > 2) {
      throw refusal("give one path and its key, or two of each for a join: //order, //customer");
    }
    sides =
        IntStream.range(0, paths.size())
            .mapToObj(at -> new Side(paths.get(at), keys.get(at)))
            .sorted(Comparator.comparing(it -> Spelling.of(it.rows()) + " " + it.keyText()))
            .toList();
    if (sides.size() == 2) {
      requireJoin(sides.getFirst(), sides.getLast());
    }
  }

  static Definition of(List<Side> sides) {
    return new Definition(
        sides.stream().map(it -> Spelling.of(it.rows())).collect(Collectors.joining(", ")),
        sides.stream().map(Side::keyText).collect(Collectors.joining(", ")));
  }

  private static void requireJoin(Side one, Side other) {
    if (one.identity().equals(other.identity())) {
      throw refusal("both sides are the same, so give only one");
    }
    if (one.keyKind() != other.keyKind() || one.keyKind() == Side.KeyKind.NUMBER) {
      throw refusal("a join's keys are both paths, or both computed strings");
    }
  }

  private static List<Expr> parse(String text) {
    if (text.length() > MOST_CHARACTERS || text.chars().anyMatch(Character::isISOControl)) {
      throw refusal(
          "the rows and the key are each one line of at most " + MOST_CHARACTERS + " characters");
    }
    Program program = Parser.parse(text);
    if (!program.functions().isEmpty()) {
      throw refusal("the rows and the key declare no functions");
    }
    return program.body() instanceof Expr.Sequence list ? list.items() : List.of(program.body());
  }

  public static SpinecutException refusal(String reason) {
    return SpinecutException.invalid("BAD_PROJECTION", reason);
  }

  public String rowsText() {
    return rowsText;
  }

  public String keyText() {
    return keyText;
  }

  /** In an order that doesn't depend on the one that they were given in. */
  public List<Side> sides() {
    return sides;
  }

  /** The same for all spellings that differ only in spaces, brackets and abbreviations. */
  public String id() {
    String all = sides.stream().map(Side::identity).collect(Collectors.joining());
    return UUID.nameUUIDFromBytes(all.getBytes(UTF_8)).toString().substring(0, ID_DIGITS);
  }

  /** The names of the columns that its keys may be computed from. */
  public Set<String> namesInKey() {
    return sides.stream()
        .flatMap(side ->
            side.isScalar()
                ? Stream.of(side.ownColumn().name())
                : new Program(List.of(), side.key())
                    .namedSteps().stream().map(it -> it.test().name()))
        .collect(Collectors.toSet());
  }
}
