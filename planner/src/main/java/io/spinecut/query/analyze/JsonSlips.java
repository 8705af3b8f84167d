package io.spinecut.query.analyze;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Source;
import io.spinecut.query.operator.sink.Vocabulary;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Profile;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds valid XPath that on JSON is a slip: a key that reads as a literal, an attribute or an
 * operation, a path that leaves out {@code json} or {@code _}, the index 0, and {@code = null}.
 */
final class JsonSlips {
  /** Where a path stands. These two can't be the names in a step. */
  private static final String AT_DOCUMENT = "/";

  private static final String UNKNOWN = "*";

  private static final String WORD = "[\\p{L}\\p{N}_.:@$-]+";
  private static final Pattern FIRST_WORD = Pattern.compile(WORD);
  private static final Pattern NUMBER = Pattern.compile("[0-9.]+(?:[eE][+-]?[0-9]+)?");
  private static final Pattern NEXT_WORD =
      Pattern.compile("(?: ?[+*/|] ?| (?:-|and|or|div|mod|to|is) )(" + WORD + ")");

  /** The most operators in a key that is looked for, such as {@code kg/m/s}. */
  private static final int MAX_OPERATORS = 2;

  private static final Set<String> NO_KEYS = Set.of("_", "json");

  /** The nodes of a name, and of a type unless that is null. */
  private record Key(String name, @Nullable JsonType type) {
    Key(String name) {
      this(name, null);
    }

    LabelTest test() {
      return LabelTest.named(NodeKind.ELEMENT, name);
    }

    boolean mayOccur(Profile profile) {
      return type == null ? profile.mayOccur(test()) : profile.mayHaveType(test(), type);
    }

    boolean isIn(Vocabulary.Found found) {
      return found.labels().stream()
          .anyMatch(label -> label.name().equals(name) && (type == null || label.type() == type));
    }
  }

  /** The names of the context item and of the variables' nodes, as far as they are plain to see. */
  private record Scope(String item, Map<String, String> variables) {
    Scope at(Expr nodes) {
      return new Scope(nameOf(nodes), variables);
    }

    Scope with(String variable, String name) {
      Map<String, String> more = new HashMap<>(variables);
      more.put(variable, name);
      return new Scope(item, more);
    }

    String nameOf(Expr expr) {
      return switch (expr) {
        case Expr.Root _, Expr.Documents _ -> AT_DOCUMENT;
        case Expr.ContextItem _ -> item;
        case Expr.Step step -> plainName(step.test(), NodeKind.ELEMENT).orElse(UNKNOWN);
        case Expr.Path path -> new Scope(UNKNOWN, variables).nameOf(path.right());
        case Expr.Filter filter -> nameOf(filter.base());
        case Expr.Variable variable -> variables.getOrDefault(variable.name(), UNKNOWN);
        default -> UNKNOWN;
      };
    }
  }

  private final String text;
  private final Profile profile;
  private final List<Misreading> found = new ArrayList<>();

  private JsonSlips(String text, Profile profile) {
    this.text = text;
    this.profile = profile;
  }

  static List<Misreading> of(Program program, Source source, Profile profile) {
    JsonSlips slips = new JsonSlips(source.text(), profile);
    program.functions().forEach(it -> slips.visit(it.body(), new Scope(UNKNOWN, Map.of())));
    slips.visit(program.body(), new Scope(AT_DOCUMENT, Map.of()));
    return slips.found;
  }

  private void visit(Expr expr, Scope scope) {
    switch (expr) {
      case Expr.Step step -> {
        checkStep(step, scope.item);
        step.predicates().forEach(predicate -> visitPredicate(predicate, scope.at(step)));
      }
      case Expr.Filter(_, Expr base, Expr predicate) -> {
        visit(base, scope);
        visitPredicate(predicate, scope.at(base));
      }
      case Expr.Path(_, Expr left, Expr right) -> {
        visit(left, scope);
        checkLiteral(right, "; for the value itself, write ! in place of /");
        visit(right, scope.at(left));
      }
      case Expr.SimpleMap(_, Expr left, Expr right) -> {
        visit(left, scope);
        visit(right, scope.at(left));
      }
      case Expr.Quantified(_, _, String variable, Expr source, Expr condition) -> {
        visit(source, scope);
        visit(condition, scope.with(variable, scope.nameOf(source)));
      }
      case Expr.Flwor(_, List<Clause> clauses, Expr result) -> {
        Scope inner = scope;
        for (Clause clause : clauses) {
          inner = visit(clause, inner);
        }
        visit(result, inner);
      }
      default -> {
        if (expr instanceof Expr.Comparison || expr instanceof Expr.NodeComparison) {
          Exprs.operands(expr).forEach(this::checkNull);
        }
        Exprs.operands(expr).forEach(operand -> visit(operand, scope));
      }
    }
  }

  private void checkNull(Expr side) {
    if (side instanceof Expr.Sequence list) {
      list.items().forEach(this::checkNull);
    } else if (side instanceof Expr.Step step
        && step.axis() == Axis.CHILD
        && "null".equals(step.test().name())) {
      refuse(
          step.position(),
          List.of(),
          new Key("null"),
          "null here is the name of a key, and no key is spelled so: write json-type(x) = 'null'"
              + " for a null, or exists(x otherwise ()) for any other value");
    }
  }

  private Scope visit(Clause clause, Scope scope) {
    switch (clause) {
      case Clause.For(_, String variable, _, Expr source) -> {
        visit(source, scope);
        return scope.with(variable, scope.nameOf(source));
      }
      case Clause.Let(_, String variable, Expr value) -> {
        visit(value, scope);
        return scope.with(variable, scope.nameOf(value));
      }
      case Clause.Where where -> visitCondition(where.condition(), scope);
      case Clause.OrderBy order -> order.keys().forEach(key -> visitCondition(key.value(), scope));
      case Clause.GroupBy _, Clause.Count _ -> {}
    }
    return scope;
  }

  private void visitPredicate(Expr predicate, Scope scope) {
    if (!(predicate instanceof Expr.NumberLiteral(int position, BigDecimal value))) {
      visitCondition(predicate, scope);
    } else if (value.signum() == 0) {
      refuse(position, List.of(), null, "positions start at 1: an array's first item is _[1]");
    }
  }

  private void visitCondition(Expr condition, Scope scope) {
    checkConstants(condition);
    visit(condition, scope);
  }

  /** A condition on literals alone is the same for every node, as in {@code ['a key' = 'x']}. */
  private void checkConstants(Expr condition) {
    List<Expr> operands = Exprs.operands(condition);
    switch (condition) {
      case Expr.And _, Expr.Or _ -> operands.forEach(this::checkConstants);
      case Expr.Call call when call.name().equals("not") -> operands.forEach(this::checkConstants);
      case Expr.Comparison _, Expr.Call _ -> {
        if (!operands.isEmpty() && operands.stream().allMatch(JsonSlips::isLiteral)) {
          checkLiteral(operands.getFirst(), "");
        }
      }
      case Expr.Variable _ -> {} // It is bound, so it is meant. Only a step is taken for a key.
      default -> checkLiteral(condition, "");
    }
  }

  private static boolean isLiteral(Expr expr) {
    return expr instanceof Expr.StringLiteral || expr instanceof Expr.NumberLiteral;
  }

  private void checkLiteral(Expr expr, String otherwise) {
    int position = expr.position();
    if (isLiteral(expr) && text.startsWith("$", position)) {
      // A parameter's value is no slip of the query's author.
      return;
    }
    switch (expr) {
      case Expr.Filter filter -> checkLiteral(filter.base(), otherwise);
      case Expr.StringLiteral(_, String value) -> checkKey(position, value, "a string", otherwise);
      case Expr.Variable(_, String name) -> checkKey(position, "$" + name, "a variable", otherwise);
      case Expr.NumberLiteral _ -> {
        checkOperation(position);
        Stream.of(FIRST_WORD, NUMBER)
            .map(pattern -> matcherAt(pattern, position))
            .filter(Matcher::lookingAt)
            .map(Matcher::group)
            .distinct()
            .forEach(key -> checkKey(position, key, "a number", otherwise));
      }
      default -> {}
    }
  }

  private void checkStep(Expr.Step step, String parent) {
    int position = step.position();
    Matcher word = matcherAt(FIRST_WORD, position);
    if (word.lookingAt() && word.group().contains("::") && step.test().name() != null) {
      checkKey(position, word.group(), "an axis", "; for the axis, put a space after ::");
    }
    if (plainName(step.test(), NodeKind.ATTRIBUTE).orElse(null) instanceof String name) {
      checkKey(position, "@" + name, "an attribute", "");
      refuse(
          position,
          List.of(new Key(name)),
          null,
          "JSON has no attributes: write %s, or *[name() = '%s'], for the member"
              .formatted(name, name));
    } else if (plainName(step.test(), NodeKind.ELEMENT).orElse(null) instanceof String name) {
      if (!NO_KEYS.contains(name)) {
        checkOperation(position);
        checkJoined(position, name);
      }
      if (step.axis() == Axis.CHILD) {
        checkChild(position, parent, name);
      }
    }
  }

  private void checkChild(int position, String parent, String name) {
    if (parent.equals(AT_DOCUMENT) && !name.equals("json")) {
      refuse(
          position,
          List.of(new Key(name)),
          null,
          "the root of a JSON document is json: write /json/%s, or //%s".formatted(name, name));
    } else if (!parent.equals(AT_DOCUMENT) && !parent.equals(UNKNOWN) && !name.equals("_")) {
      refuse(
          position,
          List.of(new Key(parent, JsonType.ARRAY), new Key(name)),
          new Key(parent, JsonType.OBJECT),
          "%1$s is an array, whose items are named _: write %1$s/_/%2$s, or %1$s//%2$s"
              .formatted(parent, name));
    }
  }

  /** {@code km/h} and {@code terms and conditions} may each be one key. */
  private void checkOperation(int position) {
    Matcher word = matcherAt(FIRST_WORD, position);
    if (!word.lookingAt()) {
      return;
    }
    word.region(word.end(), text.length()).usePattern(NEXT_WORD);
    for (int operators = 0;
        operators < MAX_OPERATORS && word.lookingAt() && !NO_KEYS.contains(word.group(1));
        operators++) {
      checkKey(
          position,
          text.substring(position, word.end()),
          "an expression",
          "; for the expression, put its first part in parentheses");
      word.region(word.end(), text.length());
    }
  }

  /** {@code a.b} and {@code a-b} are each one name, though they may be meant as two. */
  private void checkJoined(int position, String name) {
    List<Key> parts =
        Arrays.stream(name.split("[.-]", -1))
            .filter(part -> !part.matches("[0-9]+"))
            .map(Key::new)
            .toList();
    if (!parts.equals(List.of(new Key(name)))) {
      refuse(
          position,
          parts,
          new Key(name),
          "%s is one name, and no key is spelled so: write %s"
              .formatted(name, name.replace(".", "/").replace("-", " - ")));
    }
  }

  private void checkKey(int position, String key, String reading, String otherwise) {
    refuse(
        position,
        List.of(new Key(key)),
        null,
        "this is %s, but also spells a key: for the key, write *[name() = '%s']%s"
            .formatted(reading, key.replace("'", "''"), otherwise));
  }

  /** Refuses the query if the document has all of some keys, and lacks another. */
  private void refuse(int position, List<Key> present, @Nullable Key absent, String message) {
    if (present.stream().allMatch(key -> key.mayOccur(profile))) {
      found.add(
          new Misreading(
              position,
              Stream.concat(present.stream(), Stream.ofNullable(absent)).map(Key::test).toList(),
              names ->
                  Optional.of(message)
                      .filter(_ ->
                          present.stream().allMatch(key -> key.isIn(names))
                              && (absent == null || !absent.isIn(names)))));
    }
  }

  private Matcher matcherAt(Pattern pattern, int position) {
    return pattern.matcher(text).region(position, text.length());
  }

  private static Optional<String> plainName(NodeTest test, NodeKind kind) {
    return Optional.ofNullable(test.name())
        .filter(name -> test.kind() == kind && !name.contains("*"));
  }
}
