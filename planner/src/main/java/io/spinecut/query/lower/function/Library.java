package io.spinecut.query.lower.function;

import io.spinecut.query.analyze.Spelling;
import io.spinecut.query.logical.Expr;
import io.spinecut.query.logical.FunctionDeclaration;
import io.spinecut.query.logical.Program;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Comparisons;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.ItemTypes;
import io.spinecut.query.lower.value.LocalJoin;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.StringArguments;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Words;
import io.spinecut.query.rewrite.AnalyzedStrings;
import io.spinecut.query.rewrite.RandomCallers;
import io.spinecut.query.rewrite.RandomCalls;
import io.spinecut.query.syntax.Updating;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The built-in functions. A new one is one line in one of the classes that register here. */
public final class Library {
  /** Translates a call. */
  public interface Body {
    Value call(Context context, List<Value> arguments);
  }

  private record Function(int fewest, int most, Body body) {}

  /** The function that gives the items which {@code sum} adds up. No query can write its name. */
  public static final String NUMBERS = "numbers of";

  private static final Library STANDARD = standard();

  /** What to write instead of some functions that aren't here. */
  private static final Map<String, String> ADVICE =
      Map.of(
          "sort",
          "to sort by a key, use 'for ... order by'",
          "analyze-string",
          "it gives no tree, so go straight on with /*:match, //*:group or //*:group[@nr = 1]",
          "id",
          "write //*[@id = '...']",
          "namespace-uri",
          "names match as written in the file: write prefix:*",
          "node-name",
          "use name()",
          "xs:duration",
          "write xs:dayTimeDuration or xs:yearMonthDuration",
          "current-date",
          "an answer never changes, so write the date: xs:date('2026-01-31')",
          "current-dateTime",
          "an answer never changes, so write the time in xs:dateTime('...')",
          "format-number",
          "use round(x, places)");

  private static final Set<String> CHANGES = Set.of("lower-case", "upper-case", "string");

  private final Map<String, Function> functions = new TreeMap<>();
  private final Map<String, Body> measures = new TreeMap<>();
  private final Map<String, Traits> traits = new TreeMap<>();

  private Library() {}

  private static Library standard() {
    Library library = new Library();
    SequenceFunctions.register(library);
    NodeFunctions.register(library);
    library.add("has-position", 2, 2, Positioned::test);
    library.add(
        Updating.POSITION,
        (context, nodes) -> Singles.single(context, Comparisons.ranks(context, nodes)));
    library.add(RandomCallers.FUNCTION, 2, 2, (_, all) -> RandomNumbers.through(all));
    library.add(RandomCalls.FUNCTION, 2, Integer.MAX_VALUE, RandomNumbers::draw);
    library.add(
        AnalyzedStrings.FUNCTION, 3, 4, (context, all) -> Regexes.captures(context, all, false));
    library.add(
        AnalyzedStrings.OUTERMOST, 3, 4, (context, all) -> Regexes.captures(context, all, true));
    library.add(LocalJoin.FUNCTION, LocalJoin::of);
    library.add(LocalJoin.TO_ONE, LocalJoin::toOne);
    XmlContent.register(library);
    Statistics.register(library);
    NumberFunctions.register(library);
    MathFunctions.register(library);
    StringFunctions.register(library);
    NaturalKeys.register(library);
    DateFunctions.register(library);
    return library;
  }

  void add(String name, int fewest, int most, Body body) {
    functions.put(name, new Function(fewest, most, body));
  }

  /** Says what holds for some functions that have been added, with spaces between their names. */
  void declare(Traits common, String names) {
    for (String name : names.split(" ", -1)) {
      if (!functions.containsKey(name) || traits.put(name, common) != null) {
        throw new IllegalArgumentException(name + " is unknown, or is declared twice");
      }
    }
  }

  /** Null unless it is a built-in function whose traits are declared. */
  public static @Nullable Traits traitsOf(String name) {
    return STANDARD.traits.get(name);
  }

  /** Those of all built-in functions, in order. */
  public static List<String> names() {
    return List.copyOf(STANDARD.functions.keySet());
  }

  /** A function of one sequence. */
  void add(String name, BiFunction<Context, Value, Value> body) {
    add(name, 1, 1, (context, arguments) -> body.apply(context, arguments.getFirst()));
  }

  /** A function of one sequence, which is the context item if it is left out. */
  void addOfItem(String name, BiFunction<Context, Value, Value> body) {
    add(
        name,
        0,
        1,
        (context, arguments) ->
            body.apply(
                context, arguments.isEmpty() ? context.contextItem() : arguments.getFirst()));
  }

  /** A function of single atoms. If it may be called with none, it then takes the context item. */
  void addOfAtoms(String name, int fewest, int most, BiFunction<Context, List<Atom>, Atom> body) {
    addOfAtoms(name, fewest, most, /* texts= */ most, body);
  }

  /**
   * The same for one that gives a number or a Boolean for a text of any length. A group's text
   * can't come to the group whole, so the function goes to its members.
   */
  void addMeasure(String name, int fewest, int most, BiFunction<Context, List<Atom>, Atom> body) {
    measures.put(name, ofAtoms(most, body));
    add(name, fewest, most, atMembers(ofAtoms(most, body)));
  }

  /** Whether a call measures or searches what a function makes of one text, of any length. */
  public static boolean measuresChange(Expr.Call call) {
    return STANDARD.measures.containsKey(call.name())
        && !call.arguments().isEmpty()
        && call.arguments().getFirst() instanceof Expr.Call inner
        && CHANGES.contains(inner.name())
        && inner.arguments().size() == 1;
  }

  /** Such a measure as a function of the text before the change, so that both go to the members. */
  public static Body measureAfter(String name, BiFunction<Context, Value, Value> change) {
    Body plain = Objects.requireNonNull(STANDARD.measures.get(name));
    return atMembers((context, arguments) -> {
      List<Value> changed = new ArrayList<>(arguments);
      changed.set(0, change.apply(context, arguments.getFirst()));
      return plain.call(context, changed);
    });
  }

  private static Body atMembers(Body plain) {
    return (context, arguments) -> {
      if (arguments.isEmpty()
          || !hasMembers(arguments.getFirst())
          || needsRows(arguments.getFirst())
          || !arguments.stream().skip(1).allMatch(Value::isConstant)) {
        return plain.call(context, arguments);
      }
      BiFunction<Context, Value, Value> measure =
          (rows, text) ->
              plain.call(rows, Stream.concat(Stream.of(text), arguments.stream().skip(1)).toList());
      Value texts = Sequences.atomize(context, arguments.getFirst());
      Singles.requireAtMostOne(context, texts);
      Mask present = Sequences.exists(context, texts);
      return Sequences.choose(
          present,
          Singles.anyOne(
              context, Mapping.map(context, texts, (rows, text, _) -> measure.apply(rows, text))),
          measure.apply(context.where(present.not()), Atoms.ABSENT));
    };
  }

  /** Whether it has distinct values or words, which a group can't go through. */
  private static boolean needsRows(Value value) {
    return value instanceof Words
        || (value instanceof Value.Arranged arranged
            && arranged.kind() == Value.Arranged.Kind.DISTINCT)
        || value.sources().stream().anyMatch(Library::needsRows);
  }

  private static boolean hasMembers(Value value) {
    return value instanceof Value.Members || value.sources().stream().anyMatch(Library::hasMembers);
  }

  /** The same for one that takes numbers, or a Boolean. */
  void addOfNumbers(String name, int fewest, int most, BiFunction<Context, List<Atom>, Atom> body) {
    addOfAtoms(name, fewest, most, /* texts= */ 0, body);
  }

  /** The same for one that takes so many texts, and then numbers. */
  void addOfAtoms(
      String name, int fewest, int most, int texts, BiFunction<Context, List<Atom>, Atom> body) {
    add(name, fewest, most, ofAtoms(texts, body));
  }

  static Body ofAtoms(int texts, BiFunction<Context, List<Atom>, Atom> body) {
    return (context, arguments) -> {
      List<Value> given = arguments.isEmpty() ? List.of(context.contextItem()) : arguments;
      List<Atom> first =
          given.stream()
              .limit(texts)
              .map(value -> asText(context, StringArguments.checked(context, value)))
              .toList();
      return withNumbers(context, first, given, body);
    };
  }

  /** The only item, for a function that reads it as a text. */
  static Atom asText(Context context, Value value) {
    return Singles.argument(context, ItemTypes.convertible(context, value));
  }

  /** Applies a body to the atoms of the first arguments, and the rest as numbers. */
  private static Atom withNumbers(
      Context context,
      List<Atom> first,
      List<Value> arguments,
      BiFunction<Context, List<Atom>, Atom> body) {
    if (first.size() == arguments.size()) {
      return Atoms.apply(context, first, body);
    }
    return Singles.applyToNumber(
        context,
        arguments.get(first.size()),
        (rows, next) ->
            withNumbers(
                rows, Stream.concat(first.stream(), Stream.of(next)).toList(), arguments, body));
  }

  public static Body find(Program program, String name, int arity) {
    Function function = STANDARD.functions.get(name);
    if (function != null && arity >= function.fewest && arity <= function.most) {
      return function.body;
    }
    if (StandardFunctions.hasOption(name, arity)) {
      throw Refusal.unsupported(
          "the last argument of " + name + " is standard, but isn't supported: leave it out");
    }
    if (function == null && StandardFunctions.isLeftOut(name)) {
      throw Refusal.unsupported(
          name
              + " is standard, but isn't supported"
              + (ADVICE.get(name) instanceof String advice ? ": " + advice : ""));
    }
    List<String> declared = program.functions().stream().map(FunctionDeclaration::name).toList();
    if (function != null || declared.contains(name)) {
      int written = RandomCallers.writtenArity(program, name, arity);
      throw new Refusal(
          "UNKNOWN_FUNCTION",
          name
              + " doesn't take "
              + written
              + (written == 1 ? " argument" : " arguments")
              + arities(function));
    }
    Stream<String> names = Stream.concat(STANDARD.functions.keySet().stream(), declared.stream());
    String advice =
        Spelling.closest(name, names).map(close -> "; did you mean " + close + "?").orElse("");
    throw new Refusal("UNKNOWN_FUNCTION", "there is no function " + name + advice);
  }

  private static String arities(@Nullable Function function) {
    if (function == null) {
      return "";
    }
    String most = function.most == Integer.MAX_VALUE ? " or more" : " to " + function.most;
    return ", but " + function.fewest + (function.most == function.fewest ? "" : most);
  }
}
