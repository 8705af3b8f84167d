package io.spinecut.query.projection;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Program;
import io.spinecut.query.syntax.Parser;
import io.spinecut.tree.error.SpinecutException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which rows a projection has, and by which key. It names no version. */
public final class Definition {
  private static final int MOST_CHARACTERS = 1_000;
  private static final int MOST_NAMED = 24;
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
            .sorted(Comparator.comparing(Side::family).thenComparing(Side::definedRows))
            .toList();
    if (sides.stream().anyMatch(it -> it.named() != null && it.named().size() > MOST_NAMED)) {
      throw refusal("a side names at most " + MOST_NAMED + " columns");
    }
    if (sides.size() == 2) {
      requireJoin(sides.getFirst(), sides.getLast());
    }
  }

  static Definition of(List<Side> sides) {
    return new Definition(
        sides.stream().map(Side::definedRows).collect(Collectors.joining(", ")),
        sides.stream().map(Side::keyText).collect(Collectors.joining(", ")));
  }

  private void requireJoin(Side one, Side other) {
    if (one.family().equals(other.family())) {
      throw refusal("both sides are the same, so give only one");
    }
    List<Key.Kind> kinds = one.keys().stream().map(Key::kind).toList();
    if (!kinds.equals(other.keys().stream().map(Key::kind).toList())
        || (isJoin() && kinds.contains(Key.Kind.NUMBER))) {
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

  /**
   * Whether it has two sides, and not for one to count the distinct values of the other's groups.
   */
  public boolean isJoin() {
    return sides.size() == 2 && sides.stream().allMatch(it -> it.counted() == null);
  }

  /** The same for all spellings that differ only in spaces, brackets and abbreviations. */
  public String id() {
    return digestOf(sides.stream().map(Side::identity).collect(Collectors.joining()));
  }

  static String digestOf(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString().substring(0, ID_DIGITS);
  }

  /** Whether the two differ only in their columns, and in what those take from an ancestor. */
  public boolean isLike(Definition other) {
    return sides.stream()
        .map(Side::family)
        .toList()
        .equals(other.sides.stream().map(Side::family).toList());
  }

  /** The one that has the columns of both, if they are alike and that isn't too many. */
  public Optional<Definition> plus(Definition other) {
    if (!isLike(other)) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          of(
              IntStream.range(0, sides.size())
                  .mapToObj(at -> sides.get(at).plus(other.sides.get(at)))
                  .toList()));
    } catch (SpinecutException _) {
      return Optional.empty();
    }
  }

  /** Whether it has all that another has. */
  public boolean includes(Definition other) {
    return plus(other).filter(it -> it.id().equals(id())).isPresent();
  }

  /** The names of the columns that its keys may be computed from. */
  public Set<String> namesInKey() {
    return sides.stream()
        .flatMap(side ->
            Stream.concat(
                side.isScalar() ? Stream.of(side.ownColumn().name()) : Stream.empty(),
                new Program(List.of(), side.key())
                    .namedSteps().stream().map(it -> it.test().name())))
        .collect(Collectors.toSet());
  }
}
