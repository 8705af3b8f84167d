package io.spinecut.reference.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.Program;
import io.spinecut.query.syntax.Parser;
import io.spinecut.reference.evaluator.Evaluator;
import io.spinecut.reference.evaluator.Outcome.Failure;
import io.spinecut.reference.evaluator.Peaks;
import io.spinecut.reference.evaluator.TreeNode;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells whether a case has what the manual requires for an error that only the engine raises. The
 * figures are the manual's, and not the engine's constants.
 */
record Limits(String query, TreeNode document) {
  private static final int MAX_STRING_BYTES = 256 << 10;
  private static final int MAX_OVERLAP = 256_000_000;
  private static final int MAX_DIGITS = 10_000;
  private static final int MAX_SET_ITEMS = 4_096;
  private static final int MAX_LISTED_ITEMS = 100_000;
  private static final int MAX_SET_CHARACTERS = 262_144;
  private static final int MAX_JOINED = 4_000_000;

  /** No test has the two billion groups of {@code TOO_MANY_GROUPS}. */
  boolean explain(Failure failure) {
    return switch (failure.code()) {
      case "STRING_TOO_LONG" -> hasLongValues(failure.message());
      case "TOO_MANY_DIGITS" -> peaks().digits() > MAX_DIGITS;
      case "TOO_MANY_ITEMS" -> hasManyItems(failure.message());
      case "RESULT_TOO_LARGE" -> peaks().joined() > MAX_JOINED;
      // Other refusals come before a query runs.
      case "NOT_LINEAR" -> failure.message().startsWith("a range of values takes one number");
      // The evaluator raises those that name a node too.
      case "MISLEADING_PATH" ->
          !failure.message().contains(" in the document)")
              && !failure.message().contains(" in the document '")
              && nodes().anyMatch(this::misleads);
      default -> false;
    };
  }

  private Peaks peaks() {
    return Evaluator.measure(query, document);
  }

  private boolean hasLongValues(String message) {
    if (message.startsWith("serialize")) {
      // A character takes up to three bytes.
      return 3 * peaks().characters() > MAX_STRING_BYTES;
    }
    List<Long> lengths = nodes().map(it -> (long) it.stringValue().getBytes(UTF_8).length).toList();
    return lengths.stream().anyMatch(it -> it > MAX_STRING_BYTES)
        || lengths.stream().mapToLong(it -> it).sum() > MAX_OVERLAP;
  }

  /** The message says which limits it means. */
  private boolean hasManyItems(String message) {
    Peaks peaks = peaks();
    return peaks.items() > (message.contains(" 4096 ") ? MAX_SET_ITEMS : MAX_LISTED_ITEMS)
        || peaks.characters() > (message.contains(" 262144 ") ? MAX_SET_CHARACTERS : MAX_JOINED);
  }

  private Stream<TreeNode> nodes() {
    return document.documents().stream()
        .flatMap(it -> it.along(Axis.DESCENDANT_OR_SELF).stream())
        .flatMap(it -> Stream.concat(Stream.of(it), it.along(Axis.ATTRIBUTE).stream()));
  }

  /** Whether the node has a name that the query seems to mean, in a way that can't reach it. */
  private boolean misleads(TreeNode node) {
    String name = node.name();
    if (node.jsonType() == JsonType.NONE) {
      return name.contains(":") && has("\\b%s\\b", name.substring(name.indexOf(':') + 1));
    }
    return query.contains("[0]")
        || has("@%s\\b", name)
        || (!name.matches("[\\p{L}_]\\w*") && query.contains(name))
        || (!name.equals("json") && asksTheRootFor(name))
        || (node.jsonType() == JsonType.ARRAY && has("\\b%s\\b", name) && isNeverAnObject(name))
        || has("\\b%1$s[.-]\\w|\\w[.-]%1$s\\b", name);
  }

  private boolean asksTheRootFor(String name) {
    Program program = Parser.parse(query);
    return asksFor(name, program.body(), true)
        || program.functions().stream().anyMatch(it -> asksFor(name, it.body(), false));
  }

  private static boolean asksFor(String name, Expr expr, boolean atRoot) {
    if (expr instanceof Expr.Step step && atRoot && name.equals(step.test().name())) {
      return step.axis() == Axis.CHILD;
    }
    if (expr instanceof Expr.Path(_, Expr left, Expr right)) {
      boolean mayBeRoot =
          left instanceof Expr.Root
              || left instanceof Expr.Documents
              || left instanceof Expr.Variable
              || (atRoot && left instanceof Expr.ContextItem);
      return asksFor(name, left, atRoot) || asksFor(name, right, mayBeRoot);
    }
    boolean stays = atRoot && !(expr instanceof Expr.Step);
    return Exprs.operands(expr).stream().anyMatch(it -> asksFor(name, it, stays));
  }

  private boolean isNeverAnObject(String name) {
    return nodes()
        .filter(it -> it.kind() == NodeKind.ELEMENT && it.name().equals(name))
        .noneMatch(it -> it.jsonType() == JsonType.OBJECT);
  }

  private boolean has(String pattern, String name) {
    return Pattern.compile(pattern.formatted(Pattern.quote(name))).matcher(query).find();
  }
}
