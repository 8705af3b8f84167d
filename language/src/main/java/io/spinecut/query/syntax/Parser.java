package io.spinecut.query.syntax;

import io.spinecut.query.logical.Axis;
import io.spinecut.query.logical.Clause;
import io.spinecut.query.logical.DeclaredType;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.Expr.Operator;
import io.spinecut.query.logical.Expr.Relation;
import io.spinecut.query.logical.Expr.SetOperator;
import io.spinecut.query.logical.Exprs;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.NodeTest;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Source;
import io.spinecut.tree.error.SpinecutException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recursive descent over the grammar, with one method for each level of precedence. */
public final class Parser {
  /** The most characters in a query. */
  public static final int MAX_LENGTH = 16_384;

  /** How deep brackets may nest. */
  public static final int MAX_NESTING = 48;

  /** How deep the syntax tree may be. Each operator or step in a row adds a level. */
  public static final int MAX_DEPTH = 200;

  /** The most digits that a number in a query has on either side of its point. */
  public static final int MAX_DIGITS = 400;

  static final String DIGITS_RULE =
      "a number has at most " + MAX_DIGITS + " digits each side of its point";

  private static final Map<String, Relation> NODE_ORDER =
      Map.of("is", Relation.EQUAL, "<<", Relation.LESS, ">>", Relation.GREATER);
  private static final Map<String, Operator> ADDITIVE =
      Map.of("+", Operator.ADD, "-", Operator.SUBTRACT);
  private static final Map<String, Operator> MULTIPLICATIVE =
      Map.of(
          "*", Operator.MULTIPLY,
          "div", Operator.DIVIDE,
          "idiv", Operator.INTEGER_DIVIDE,
          "mod", Operator.MODULO);
  private static final Map<String, SetOperator> UNION =
      Map.of("|", SetOperator.UNION, "union", SetOperator.UNION);
  private static final Map<String, SetOperator> INTERSECTION =
      Map.of("intersect", SetOperator.INTERSECT, "except", SetOperator.EXCEPT);
  private static final Pattern DATE = Pattern.compile("[0-9]{4}-[01][0-9]-[0-3][0-9]\\b");
  private static final Set<String> STEP_SYMBOLS = Set.of("*", "@", ".", "..", "$", "(");

  private final Source source;
  private final Tokens tokens;
  private final Externals externals;
  private final Constructors constructors;
  private int nesting;
  private int windows;
  private boolean takesUpdates;

  private Parser(Source source, Parameters parameters) {
    this.externals = new Externals(source, parameters);
    this.source = source;
    this.tokens = new Tokens(source);
    this.constructors = new Constructors(tokens, this::expression);
  }

  /**
   * Parses a query. Whether its functions and variables exist is for the compiler to say.
   *
   * @throws SpinecutException with the code QUERY_SYNTAX, UNSUPPORTED, QUERY_TOO_LONG,
   *     QUERY_TOO_DEEP or TOO_MANY_DIGITS
   */
  public static Program parse(String text) {
    return parse(text, Parameters.NONE);
  }

  /** The same, with values for its external variables. They become literals. */
  public static Program parse(String text, Parameters parameters) {
    return of(text, parameters).program();
  }

  /** The same for an update, in which the {@link Updating} expressions are calls. */
  public static Program parseUpdate(String text, Parameters parameters) {
    Parser parser = of(text, parameters);
    parser.takesUpdates = true;
    return parser.program();
  }

  private static Parser of(String text, Parameters parameters) {
    int characters = text.codePointCount(0, text.length());
    if (characters > MAX_LENGTH) {
      throw SpinecutException.invalid(
          "QUERY_TOO_LONG",
          "the query has " + characters + " characters, and the limit is " + MAX_LENGTH);
    }
    return new Parser(new Source(text), parameters);
  }

  private Program program() {
    if (tokens.accept("xquery", "version")) {
      tokens.take();
      tokens.expect(";");
    }
    List<FunctionDeclaration> functions = new ArrayList<>();
    while (tokens.at("declare") && tokens.peek(1).kind() == Token.Kind.NAME) {
      if (tokens.accept("declare", "variable")) {
        externalVariable();
        continue;
      }
      FunctionDeclaration function = declaration();
      for (FunctionDeclaration other : functions) {
        if (other.name().equals(function.name())
            && other.parameters().size() == function.parameters().size()) {
          throw source.error(
              function.position(), "QUERY_SYNTAX", function.name() + " is declared twice");
        }
      }
      functions.add(function);
    }
    externals.requireAllDeclared();

    Expr body = expression();
    if (tokens.peek().kind() != Token.Kind.END) {
      throw tokens.expected("an operator or the end of the query");
    }
    functions.forEach(function -> checkDepth(function.body(), 0));
    checkDepth(body, 0);
    var written = new Program(List.copyOf(functions), body);
    // A leading slash starts in the context item's document.
    boolean rootsDiffer = written.contains(Expr.Documents.class::isInstance);
    var ranges =
        new RangeVariables(
            source,
            it ->
                Exprs.usesContextItem(it)
                    || mayDraw(it)
                    || (rootsDiffer && Exprs.contains(it, Expr.Root.class::isInstance)));
    Program program = written.map(ranges::inlined);
    NaturalKeyUses.check(source, program);
    return IndirectDefaults.apply(program);
  }

  private void checkDepth(Expr expr, int depth) {
    if (depth > MAX_DEPTH) {
      throw source.error(
          expr.position(),
          "QUERY_TOO_DEEP",
          "more than "
              + MAX_DEPTH
              + " operators and steps apply to one another; for a long list, write x = (a, b, c)");
    }
    for (Expr operand : Exprs.operands(expr)) {
      checkDepth(operand, depth + 1);
    }
  }

  private void externalVariable() {
    int position = tokens.position();
    Typed typed = typedVariable();
    if (!tokens.accept("external") || tokens.at(":=")) {
      throw tokens.unsupported(
          "a declared variable is 'external' and has no default: use 'let' for a value of your own");
    }
    tokens.expect(";");
    externals.declare(position, typed.variable, typed.type);
  }

  private FunctionDeclaration declaration() {
    tokens.expect("declare");
    if (!tokens.accept("function")) {
      throw tokens.unsupported(
          "only functions and external variables can be declared: use prefixes as in the file");
    }
    int position = tokens.position();
    String name = tokens.name("a function's name");
    if (!name.contains(":") || name.startsWith("fn:") || name.startsWith("xs:")) {
      throw source.error(
          position, "QUERY_SYNTAX", "a function of your own needs a prefix, as in local:name");
    }
    tokens.expect("(");
    List<Typed> typed = listUntil(")", this::typedVariable);
    List<String> parameters = typed.stream().map(Typed::variable).toList();
    if (Set.copyOf(parameters).size() < parameters.size()) {
      throw source.error(position, "QUERY_SYNTAX", name + " has two parameters of one name");
    }
    DeclaredType result = type();
    tokens.expect("{");
    Expr body = tokens.at("}") ? new Expr.Sequence(position, List.of()) : expression();
    tokens.expect("}");
    tokens.expect(";");
    return new FunctionDeclaration(
        position, name, parameters, typed.stream().map(Typed::type).toList(), result, body);
  }

  private record Typed(String variable, DeclaredType type) {}

  private Typed typedVariable() {
    return new Typed(newVariable(), type());
  }

  private String newVariable() {
    int position = tokens.position();
    String name = tokens.variable();
    externals.requireFree(position, name);
    return name;
  }

  private DeclaredType type() {
    if (!tokens.accept("as")) {
      return DeclaredType.ANY;
    }
    String name = "";
    if (NodeTests.atKindTest(tokens)) {
      NodeTests.parse(tokens, Axis.CHILD);
    } else {
      name = tokens.name("a type");
      tokens.accept("(", ")");
    }
    return DeclaredType.of(name, !tokens.accept("?") && (tokens.accept("*") || tokens.accept("+")));
  }

  private <T> List<T> commaSeparated(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (tokens.accept(","));
    return List.copyOf(items);
  }

  private <T> List<T> listUntil(String end, Supplier<T> item) {
    List<T> items = tokens.at(end) ? List.of() : commaSeparated(item);
    tokens.expect(end);
    return items;
  }

  private Expr expression() {
    int position = tokens.position();
    List<Expr> items = commaSeparated(this::single);
    return items.size() == 1 ? items.getFirst() : new Expr.Sequence(position, items);
  }

  private Expr single() {
    if (nesting++ > MAX_NESTING) {
      throw tokens.error("QUERY_TOO_DEEP", "expressions nest more than " + MAX_NESTING + " deep");
    }
    Expr expr;
    if (tokens.at("for", "$") || tokens.at("let", "$") || isAtWindow()) {
      expr = flwor();
    } else if (tokens.at("some", "$") || tokens.at("every", "$")) {
      expr = quantified();
    } else if (tokens.at("if", "(")) {
      expr = conditional();
    } else if (Updating.startsAt(tokens)) {
      expr = Updating.parse(tokens, takesUpdates, this::single);
    } else {
      expr = or();
    }
    nesting--;
    return expr;
  }

  private Expr flwor() {
    int start = tokens.position();
    List<Clause> clauses = new ArrayList<>();
    while (!tokens.accept("return")) {
      int position = tokens.position();
      if (isAtWindow()) {
        clauses.addAll(window());
      } else if (tokens.accept("for")) {
        clauses.addAll(commaSeparated(() -> forBinding(true)));
      } else if (tokens.accept("let")) {
        clauses.addAll(commaSeparated(() -> letBinding(tokens.position(), typedVariable())));
      } else if (tokens.accept("where")) {
        clauses.add(new Clause.Where(position, single()));
      } else if (tokens.accept("group", "by")) {
        List<String> keys = commaSeparated(() -> groupKey(clauses));
        clauses.add(new Clause.GroupBy(position, keys));
      } else if (tokens.accept("order", "by") || tokens.accept("stable", "order", "by")) {
        clauses.add(new Clause.OrderBy(position, commaSeparated(this::orderKey)));
      } else if (tokens.at("count", "$")) {
        tokens.take();
        clauses.add(new Clause.Count(position, newVariable()));
      } else {
        throw tokens.expected("'return', 'for', 'let', 'where', 'group by' or 'order by'");
      }
    }
    return new Expr.Flwor(start, List.copyOf(clauses), single());
  }

  private boolean isAtWindow() {
    return tokens.at("for", "tumbling", "window") || tokens.at("for", "sliding", "window");
  }

  private List<Clause> window() {
    int position = tokens.take().position();
    boolean tumbles = tokens.take().is("tumbling");
    tokens.take();
    windows++;
    Typed typed = typedVariable();
    if (typed.type.cast() != null) {
      throw source.error(position, "UNSUPPORTED", "a window takes no type: convert its sequence");
    }
    tokens.expect("in");
    Expr sequence = single();
    WindowClause.Edge start = edge("start");
    boolean only = tokens.accept("only");
    WindowClause.Edge end = only || !tumbles || tokens.at("end") ? edge("end") : null;
    List<String> names = new ArrayList<>(start.variables());
    names.add(typed.variable);
    names.addAll(end == null ? List.of() : end.variables());
    if (Set.copyOf(names).size() < names.size()) {
      throw source.error(position, "QUERY_SYNTAX", "this window has two variables of one name");
    }
    return new WindowClause(source, position, tumbles, start, end)
        .clauses(typed.variable, sequence, only);
  }

  private WindowClause.Edge edge(String keyword) {
    tokens.expect(keyword);
    String item = tokens.at("$") ? newVariable() : null;
    String counter = tokens.accept("at") ? newVariable() : null;
    String previous = tokens.accept("previous") ? newVariable() : null;
    String next = tokens.accept("next") ? newVariable() : null;
    tokens.expect("when");
    int position = tokens.position();
    int before = windows;
    Expr condition = single();
    checkDepth(condition, 0);
    // A condition is written out several times.
    if (windows > before || mayDraw(condition)) {
      throw source.error(
          position, "UNSUPPORTED", "a window's condition can't use random() or another window");
    }
    return new WindowClause.Edge(item, counter, previous, next, condition);
  }

  /** Whether it calls {@code random}, or a declared function in a query that may. */
  private boolean mayDraw(Expr expr) {
    return source.text().contains("random")
        && Exprs.contains(
            expr,
            it -> it instanceof Expr.Call call && call.name().matches("random|(?!xs:|math:).*:.*"));
  }

  private Clause.For forBinding(boolean counts) {
    int position = tokens.position();
    Typed typed = typedVariable();
    String counter = counts && tokens.accept("at") ? newVariable() : null;
    tokens.expect("in");
    return new Clause.For(position, typed.variable, counter, typed.type.ofEach().convert(single()));
  }

  private Clause.Let letBinding(int position, Typed typed) {
    tokens.expect(":=");
    return new Clause.Let(position, typed.variable, typed.type.convert(single()));
  }

  private String groupKey(List<Clause> clauses) {
    int position = tokens.position();
    Typed typed = typedVariable();
    if (tokens.at(":=")) {
      clauses.add(letBinding(position, typed));
    }
    return typed.variable;
  }

  private Clause.OrderKey orderKey() {
    Expr value = single();
    boolean descending = !tokens.accept("ascending") && tokens.accept("descending");
    boolean greatest = !tokens.accept("empty", "least") && tokens.accept("empty", "greatest");
    return new Clause.OrderKey(value, descending, greatest);
  }

  private Expr quantified() {
    Token keyword = tokens.take();
    List<Clause.For> bindings = commaSeparated(() -> forBinding(false));
    tokens.expect("satisfies");
    Expr expr = single();
    for (Clause.For binding : bindings.reversed()) {
      expr =
          new Expr.Quantified(
              keyword.position(), keyword.is("every"), binding.variable(), binding.source(), expr);
    }
    return expr;
  }

  private record Branch(int position, Expr condition, Expr then) {}

  /** An {@code else if} is no deeper in brackets than the first {@code if}. */
  private Expr conditional() {
    List<Branch> branches = new ArrayList<>();
    do {
      int position = tokens.take().position();
      tokens.expect("(");
      Expr condition = expression();
      tokens.expect(")");
      tokens.expect("then");
      branches.add(new Branch(position, condition, single()));
      tokens.expect("else");
    } while (tokens.at("if", "("));
    Expr expr = single();
    for (Branch branch : branches.reversed()) {
      expr = new Expr.If(branch.position, branch.condition, branch.then, expr);
    }
    return expr;
  }

  private Expr or() {
    Expr left = and();
    while (tokens.at("or")) {
      left = new Expr.Or(tokens.take().position(), left, and());
    }
    return left;
  }

  private Expr and() {
    Expr left = comparison();
    while (tokens.at("and")) {
      left = new Expr.And(tokens.take().position(), left, comparison());
    }
    return left;
  }

  private Expr comparison() {
    Expr left = otherwise();
    int position = tokens.position();
    for (Relation relation : Relation.values()) {
      boolean general = tokens.accept(relation.symbol());
      if (general || tokens.accept(relation.keyword())) {
        return new Expr.Comparison(position, relation, general, side(left), side(otherwise()));
      }
    }
    Relation order = operator(NODE_ORDER);
    return order == null ? left : new Expr.NodeComparison(position, order, left, otherwise());
  }

  private Expr side(Expr side) {
    if (side
        instanceof Expr.Arithmetic(_, _, Expr.Arithmetic(_, _, Expr.NumberLiteral year, _), _)) {
      Matcher date = DATE.matcher(source.text().substring(year.position()));
      return date.lookingAt() ? new Expr.UnquotedDate(side.position(), date.group(), side) : side;
    }
    return side;
  }

  private Expr otherwise() {
    Expr left = concatenation();
    while (tokens.at("otherwise")) {
      left = Otherwise.of(tokens.take().position(), left, concatenation());
    }
    return left;
  }

  private Expr concatenation() {
    List<Expr> parts = new ArrayList<>(List.of(range()));
    int position = tokens.position();
    while (tokens.accept("||")) {
      parts.add(range());
    }
    return parts.size() == 1
        ? parts.getFirst()
        : new Expr.Call(position, "concat", List.copyOf(parts));
  }

  private Expr range() {
    Expr from = additive();
    return tokens.at("to") ? new Expr.Range(tokens.take().position(), from, additive()) : from;
  }

  private Expr additive() {
    return leftNested(ADDITIVE, this::multiplicative, Expr.Arithmetic::new);
  }

  private Expr multiplicative() {
    return leftNested(MULTIPLICATIVE, this::union, Expr.Arithmetic::new);
  }

  private Expr union() {
    return leftNested(UNION, this::intersection, Expr.SetOperation::new);
  }

  private Expr intersection() {
    return leftNested(INTERSECTION, this::cast, Expr.SetOperation::new);
  }

  private interface Binary<T> {
    Expr make(int position, T operator, Expr left, Expr right);
  }

  private <T> Expr leftNested(Map<String, T> operators, Supplier<Expr> operand, Binary<T> binary) {
    Expr left = operand.get();
    while (true) {
      int position = tokens.position();
      T operator = operator(operators);
      if (operator == null) {
        return left;
      }
      left = binary.make(position, operator, left, operand.get());
    }
  }

  private <T> @Nullable T operator(Map<String, T> operators) {
    String spelling = tokens.peek().text();
    return operators.containsKey(spelling) && tokens.accept(spelling)
        ? operators.get(spelling)
        : null;
  }

  private Expr cast() {
    Expr expr = unary();
    while (tokens.accept("=>")) {
      int position = tokens.position();
      String name = functionName();
      List<Expr> arguments = new ArrayList<>(List.of(expr));
      arguments.addAll(listUntil(")", this::single));
      expr = call(position, name, List.copyOf(arguments));
    }
    if (tokens.accept("cast", "as")) {
      expr = new Expr.Call(tokens.position(), tokens.name("a type"), List.of(expr));
      tokens.accept("?");
    }
    if (tokens.at("castable", "as") || tokens.at("treat", "as") || tokens.at("instance", "of")) {
      throw tokens.unsupported(
          "type tests aren't supported: try self::text(), json-type(.) or number(.) = number(.)");
    }
    return expr;
  }

  private Expr unary() {
    int position = tokens.position();
    boolean signed = false;
    boolean negative = false;
    while (tokens.at("-") || tokens.at("+")) {
      signed = true;
      negative ^= tokens.take().is("-");
    }
    Expr expr = path();
    while (tokens.at("!")) {
      expr = new Expr.SimpleMap(tokens.take().position(), expr, path());
    }
    if (!signed) {
      return expr;
    }
    return new Expr.Negation(position, negative ? expr : new Expr.Negation(position, expr));
  }

  private Expr path() {
    Expr path;
    if (tokens.at("/") || tokens.at("//")) {
      path = new Expr.Root(tokens.position(), null);
      if (tokens.at("/") && !startsStep(tokens.peek(1))) {
        tokens.take();
        return path;
      }
    } else {
      path = step();
    }
    while (tokens.at("/") || tokens.at("//")) {
      Token slash = tokens.take();
      int position = slash.position();
      if (slash.is("//")) {
        Expr below = new Expr.Step(position, Axis.DESCENDANT_OR_SELF, NodeTest.ANY, List.of());
        path = new Expr.Path(position, path, below);
      }
      path = new Expr.Path(position, path, step());
    }
    return path;
  }

  private static boolean startsStep(Token token) {
    return switch (token.kind()) {
      case NAME, NUMBER, STRING -> true;
      case SYMBOL -> STEP_SYMBOLS.contains(token.text());
      case END -> false;
    };
  }

  private Expr step() {
    int position = tokens.position();
    if (tokens.accept("..")) {
      return new Expr.Step(position, Axis.PARENT, NodeTest.ANY, predicates());
    }
    Axis axis = axis();
    if (axis != null) {
      return new Expr.Step(position, axis, NodeTests.parse(tokens, axis), predicates());
    }
    Expr expr = primary();
    while (tokens.at("[")) {
      expr = new Expr.Filter(tokens.position(), expr, predicate());
    }
    if (tokens.at("?")) {
      throw tokens.unsupported("lookups aren't supported: JSON is a tree, so write a/b or a/_[1]");
    }
    return expr;
  }

  /** Takes a step's axis, written or implied, or returns null if no axis step starts here. */
  private @Nullable Axis axis() {
    if (tokens.accept("@") || tokens.at("attribute", "(")) {
      return Axis.ATTRIBUTE;
    }
    if (tokens.peek(1).is("::")) {
      for (Axis axis : Axis.values()) {
        if (tokens.accept(axis.keyword(), "::")) {
          return axis;
        }
      }
      throw tokens.at("namespace")
          ? tokens.unsupported(
              "there is no namespace axis: names match as written in the file,"
                  + " and a key with two colons as *[name() = 'namespace::key']")
          : tokens.expected("an axis such as child, descendant or ancestor");
    }
    if (tokens.at("map", "{") || tokens.at("array", "{") || tokens.at("function", "(")) {
      throw tokens.unsupported("maps and function items aren't supported; a row is [a, b]");
    }
    boolean name = tokens.peek().kind() == Token.Kind.NAME && !tokens.peek(1).is("(");
    return name || tokens.at("*") || NodeTests.atKindTest(tokens) ? Axis.CHILD : null;
  }

  private List<Expr> predicates() {
    List<Expr> predicates = new ArrayList<>();
    while (tokens.at("[")) {
      predicates.add(predicate());
    }
    return List.copyOf(predicates);
  }

  private Expr predicate() {
    tokens.expect("[");
    Expr predicate = expression();
    tokens.expect("]");
    return predicate;
  }

  private Expr primary() {
    int position = tokens.position();
    return switch (tokens.peek().kind()) {
      case NUMBER -> new Expr.NumberLiteral(position, number());
      case STRING -> new Expr.StringLiteral(position, tokens.take().text());
      case NAME -> call(position, functionName(), listUntil(")", this::single));
      case SYMBOL, END -> symbolic(position);
    };
  }

  private Expr symbolic(int position) {
    if (tokens.at(Markup.ELEMENT)) {
      return constructors.element();
    }
    if (tokens.at("$")) {
      return externals.reference(position, tokens.variable());
    }
    if (tokens.accept(".")) {
      return new Expr.ContextItem(position);
    }
    if (tokens.accept("[")) {
      List<Expr> members = listUntil("]", this::single);
      return new Expr.ArrayConstructor(position, members, Headings.of(members));
    }
    if (!tokens.accept("(")) {
      throw tokens.expected("an expression");
    }
    Expr inner = tokens.at(")") ? new Expr.Sequence(position, List.of()) : expression();
    tokens.expect(")");
    return inner;
  }

  private Expr call(int position, String name, List<Expr> arguments) {
    if (DocumentCalls.of(source, position, name, arguments) instanceof Expr documents) {
      return documents;
    }
    if (!name.equals("sort") || arguments.size() != 1) {
      return new Expr.Call(position, name, arguments);
    }
    Expr item = new Expr.Variable(position, "item");
    return new Expr.Flwor(
        position,
        List.of(
            new Clause.For(position, "item", null, arguments.getFirst()),
            new Clause.OrderBy(position, List.of(new Clause.OrderKey(item, false, false)))),
        item);
  }

  private String functionName() {
    String name = tokens.name("a function's name");
    tokens.expect("(");
    return name.startsWith("fn:") ? name.substring("fn:".length()) : name;
  }

  private BigDecimal number() {
    String[] parts = tokens.peek().text().split("[eE][+-]?", -1);
    if (parts[0].length() <= 2 * MAX_DIGITS && (parts.length == 1 || parts[1].length() <= 6)) {
      BigDecimal value = new BigDecimal(tokens.peek().text());
      if (hasFewDigits(value)) {
        tokens.take();
        return value;
      }
    }
    throw tokens.error("TOO_MANY_DIGITS", DIGITS_RULE);
  }

  static boolean hasFewDigits(BigDecimal value) {
    return value.scale() <= MAX_DIGITS && (long) value.precision() - value.scale() <= MAX_DIGITS;
  }
}
