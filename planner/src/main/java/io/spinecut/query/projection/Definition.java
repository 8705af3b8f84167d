package io.spinecut.query.projection;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.PlanWriter;
import io.spinecut.query.logical.Program;
import io.spinecut.query.syntax.Parser;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** Which rows a projection has, and by which key. It names no version. */
public final class Definition {
  private static final int MOST_CHARACTERS = 250;
  private static final int ID_DIGITS = 8;

  /** Their values sort as they group, since none is a JSON value or a time with a zone. */
  private static final Set<String> KEY_FUNCTIONS =
      Set.of(
          """
          string concat substring substring-before substring-after normalize-space upper-case
          lower-case translate replace string-length number abs floor ceiling round hash count
          xs:string xs:integer xs:decimal format-date format-dateTime year-from-date
          year-from-dateTime to-unix-time\
          """
              .split("\\s"));

  private final String rowsText;
  private final String keyText;
  private final List<Expr> rows;
  private final Expr key;

  /**
   * Throws {@code BAD_PROJECTION}, or the parser's error.
   *
   * @param rows a path of names from the root
   * @param key starts at a row
   */
  public Definition(String rows, String key) {
    this.rowsText = rows.strip();
    this.keyText = key.strip();
    this.rows = Paths.steps(parse(rowsText));
    this.key = Paths.normalized(parse(keyText));
    if (!isPathOfNames(this.rows)) {
      throw refusal("the rows are a path of elements from the root, with no predicate: //post");
    }
    if (!keyIsNode() && !isComputed(Paths.steps(this.key).getLast())) {
      throw refusal("the key is a path from a row, or a string or a number that is made from one");
    }
    if (Exprs.contains(this.key, it -> it instanceof Expr.Variable)) {
      throw refusal("the key has no variables");
    }
  }

  private static Expr parse(String text) {
    if (text.length() > MOST_CHARACTERS || text.chars().anyMatch(Character::isISOControl)) {
      throw refusal(
          "the rows and the key are each one line of at most " + MOST_CHARACTERS + " characters");
    }
    Program program = Parser.parse(text);
    if (!program.functions().isEmpty()) {
      throw refusal("the rows and the key declare no functions");
    }
    return program.body();
  }

  public static SpinecutException refusal(String reason) {
    return SpinecutException.invalid("BAD_PROJECTION", reason);
  }

  private static boolean isPathOfNames(List<Expr> steps) {
    return steps.getFirst() instanceof Expr.Root
        && steps.getLast() instanceof Expr.Step last
        && last.test().kind() == NodeKind.ELEMENT
        && steps.stream().skip(1).allMatch(Definition::goesDown);
  }

  private static boolean goesDown(Expr expr) {
    return expr instanceof Expr.Step step
        && step.predicates().isEmpty()
        && Set.of(Axis.CHILD, Axis.DESCENDANT, Axis.DESCENDANT_OR_SELF).contains(step.axis());
  }

  private static boolean isComputed(Expr expr) {
    return expr instanceof Expr.Arithmetic
        || (expr instanceof Expr.Call call && KEY_FUNCTIONS.contains(call.name()));
  }

  public String rowsText() {
    return rowsText;
  }

  public String keyText() {
    return keyText;
  }

  /** The same for all spellings that differ only in spaces, brackets and abbreviations. */
  public String id() {
    String both = PlanWriter.key(Paths.joined(rows)) + PlanWriter.key(key);
    return UUID.nameUUIDFromBytes(both.getBytes(UTF_8)).toString().substring(0, ID_DIGITS);
  }

  /** Whether the key is a node's value, and so may be of any JSON type. */
  public boolean keyIsNode() {
    return Paths.steps(key).getLast() instanceof Expr.Step;
  }

  /** The names that the key's steps test. */
  public Set<String> namesInKey() {
    return new Program(List.of(), key)
        .namedSteps().stream().map(it -> it.test().name()).collect(Collectors.toSet());
  }

  List<Expr> rows() {
    return rows;
  }

  Expr key() {
    return key;
  }

  /** Whether a query's expression, which starts at a row, is the key. */
  boolean hasKey(Expr expr) {
    return Paths.areSame(Paths.normalized(expr), key);
  }
}
