package io.spinecut.query.lower.function;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.kernel.TextChanges;
import io.spinecut.query.lower.function.Traits.Count;
import io.spinecut.query.lower.function.Traits.Flag;
import io.spinecut.query.lower.function.Traits.Gives;
import io.spinecut.query.lower.function.Traits.Takes;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.DerivedTexts;
import io.spinecut.query.lower.value.Origins;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.TextUse;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The string functions. Any atom is taken as a string, and an absent one as "". */
final class StringFunctions {
  private static final BigDecimal HALF = new BigDecimal("0.5");

  private StringFunctions() {}

  static void register(Library library) {
    library.addOfItem("string", StringFunctions::string);
    library.addOfAtoms("xs:string", 1, 1, StringFunctions::cast);
    library.addMeasure(
        "string-length",
        0,
        1,
        (context, atoms) -> Numeric.of(Atoms.text(atoms.getFirst()).length(context)));
    add(
        library,
        "normalize-space",
        0,
        1,
        (context, texts) -> DerivedTexts.normalized(context, texts.getFirst()));
    addCase(library, "upper-case", TextChanges.UPPER_CASE);
    addCase(library, "lower-case", TextChanges.LOWER_CASE);
    addSearch(library, "contains", StringFunctions::contains, Strings::contains, TextUse::contains);
    addSearch(library, "starts-with", String::startsWith, Strings::startsWith, TextUse::startsWith);
    addSearch(library, "ends-with", String::endsWith, Strings::endsWith, TextUse::endsWith);
    addPart(library, "substring-before", 2, with -> TextChanges.before(with.apply(1)));
    addPart(library, "substring-after", 2, with -> TextChanges.after(with.apply(1)));
    addPart(library, "translate", 3, with -> TextChanges.translate(with.apply(1), with.apply(2)));
    library.addOfAtoms("substring", 2, 3, /* texts= */ 1, StringFunctions::substring);
    add(library, "concat", 2, Integer.MAX_VALUE, StringFunctions::concatenate);
    library.add("string-join", 1, 2, Joins::join);
    library.addMeasure(
        "matches", 2, 3, (context, atoms) -> Truth.of(Regexes.matches(context, texts(atoms))));
    add(library, "replace", 3, 4, Regexes::replace);
    library.add(EditDistance.NAME, 2, 2, EditDistance::of);
    library.add("tokenize", 1, 3, Regexes::tokenize);
    library.declare(
        Traits.of(Takes.VALUES, Gives.STRING, Count.ONE, Flag.KEY),
        "string concat substring substring-before substring-after normalize-space"
            + " upper-case lower-case translate replace");
    library.declare(Traits.ofValues(Gives.STRING, Flag.KEY), "xs:string");
    library.declare(Traits.of(Takes.VALUES, Gives.NUMBER, Count.ONE, Flag.KEY), "string-length");
    library.declare(Traits.ofValues(Gives.NUMBER, Flag.TELLS_LITERALS), EditDistance.NAME);
    library.declare(
        Traits.of(Takes.VALUES, Gives.BOOLEAN, Count.ONE),
        "contains starts-with ends-with matches");
    library.declare(Traits.of(Takes.LIST, Gives.STRING, Count.ONE), "string-join");
    library.declare(Traits.of(Takes.LIST, Gives.STRING, Count.ANY), "tokenize");
  }

  /** Unlike the others, it takes a JSON array or object, as the text of all that is in it. */
  private static Atom string(Context context, Value value) {
    return Atoms.apply(
        context,
        Library.asText(context, value),
        (rows, atom) -> Origins.askingForText(rows, Textual.of(Atoms.text(atom))));
  }

  /**
   * A node's value asks for its text, but a parameter that is declared a string stays a literal.
   */
  private static Atom cast(Context context, List<Atom> atoms) {
    return switch (atoms.getFirst()) {
      case Textual text ->
          text.untyped() ? Origins.askingForText(context, Atoms.string(text)) : text;
      case Atom other -> Atoms.string(other);
    };
  }

  /** In linear time, which the platform's search is not. */
  private static boolean contains(String text, String part) {
    return new Needle(Slice.of(part)).test(Slice.of(text));
  }

  private static List<Text> texts(List<Atom> atoms) {
    return atoms.stream().map(Atoms::text).toList();
  }

  private static void add(
      Library library,
      String name,
      int fewest,
      int most,
      BiFunction<Context, List<Text>, Text> body) {
    library.addOfAtoms(
        name, fewest, most, (context, atoms) -> Textual.of(body.apply(context, texts(atoms))));
  }

  private static void addCase(Library library, String name, TextChange body) {
    add(
        library,
        name,
        1,
        1,
        (context, texts) ->
            texts.getFirst() instanceof Text.StringValue value
                ? new Text.Cased(value, name, body)
                : DerivedTexts.map(context, name, texts.getFirst(), body));
  }

  /** A search for a literal needs only a part of the text, and so has no limit on it. */
  private static void addSearch(
      Library library,
      String name,
      BiPredicate<String, String> onLiterals,
      BiFunction<Operator<Texts>, Operator<Texts>, Operator<long[]>> onColumns,
      Function<Constant<String>, TextUse<Operator<long[]>>> forLiteral) {
    library.addMeasure(
        name,
        2,
        2,
        (context, atoms) -> {
          Text text = Atoms.text(atoms.getFirst());
          Text part = Atoms.text(atoms.getLast());
          Constant<String> wanted = part.constant();
          if (wanted == null) {
            return Truth.of(Mask.of(onColumns.apply(text.whole(context), part.whole(context))));
          }
          if (part.isEmptyLiteral()) {
            return Truth.of(Mask.ALL);
          }
          if (text.constant() instanceof Constant<String> whole) {
            return Truth.of(Mask.of(whole.combine(name, wanted, onLiterals::test).decide()));
          }
          return Truth.of(Mask.of(text.use(context, forLiteral.apply(wanted))));
        });
  }

  /** A function whose result has no more characters than its first argument, given the others. */
  private static void addPart(
      Library library, String name, int arity, Function<IntFunction<String>, TextChange> body) {
    add(
        library,
        name,
        arity,
        arity,
        (context, texts) -> {
          if (texts.getFirst().isEmptyLiteral()) {
            return texts.getFirst();
          }
          List<String> literals =
              texts.stream().skip(1).map(Text::literal).filter(Objects::nonNull).toList();
          if (literals.size() == arity - 1) {
            String identity =
                name + " " + literals.getFirst().length() + " " + String.join(" ", literals);
            return DerivedTexts.map(
                context, identity, texts.getFirst(), body.apply(at -> literals.get(at - 1)));
          }
          var columns = texts.stream().map(text -> text.whole(context)).toList();
          var part =
              RowFunctions.text(name, columns, row -> body.apply(row::text).apply(row.text(0)));
          return texts.getFirst().derived(part);
        });
  }

  private static Atom substring(Context context, List<Atom> atoms) {
    Text text = Atoms.text(atoms.getFirst());
    List<Amounts> bounds = new ArrayList<>();
    for (Atom bound : atoms.subList(1, atoms.size())) {
      Numeric number = Atoms.operand(context, bound);
      context.check(
          number.present().not(), "TYPE_ERROR", "substring needs a number but found none");
      bounds.add(number.amounts());
    }
    boolean toEnd = bounds.size() == 1;
    BigDecimal start = bounds.getFirst().literal();
    BigDecimal length = bounds.getLast().literal();
    Operator<Texts> part;
    if (start != null && length != null) {
      int from = offset(rounded(start));
      int to = toEnd ? Integer.MAX_VALUE : end(start, length);
      part =
          to < Text.MAX_BYTES / TextUse.LONGEST_CHARACTER
              ? text.use(context, TextUse.characters(from, to))
              : Strings.characters(text.whole(context), from, to);
      // A literal may stand on only some rows, with NaN on the others.
      Mask numbers = bounds.getFirst().valid().and(bounds.getLast().valid());
      part = numbers.isAll() ? part : Strings.choose(numbers.operator(), part, Strings.EMPTY);
    } else {
      List<Operator<?>> arguments = new ArrayList<>(List.of(text.whole(context)));
      bounds.forEach(bound -> arguments.add(bound.operator()));
      part =
          RowFunctions.text(
              "substring",
              arguments,
              row -> substring(row.text(0), row.number(1), toEnd, toEnd ? null : row.number(2)));
    }
    return Textual.of(text.derived(part));
  }

  private static String substring(
      String text, @Nullable BigDecimal start, boolean toEnd, @Nullable BigDecimal length) {
    if (start == null || (length == null && !toEnd)) {
      return "";
    }
    int to = length == null ? Integer.MAX_VALUE : end(start, length);
    return TextChanges.between(offset(rounded(start)), to).apply(text);
  }

  private static int end(BigDecimal start, BigDecimal length) {
    return Math.max(offset(rounded(start)), offset(rounded(start).add(rounded(length))));
  }

  private static BigDecimal rounded(BigDecimal number) {
    return number.add(HALF).setScale(0, RoundingMode.FLOOR);
  }

  /** How many characters come before a position. */
  private static int offset(BigDecimal position) {
    return position.max(BigDecimal.ONE).min(BigDecimal.valueOf(Integer.MAX_VALUE)).intValue() - 1;
  }

  private static Text concatenate(Context context, List<Text> texts) {
    return DerivedTexts.join(context, texts.stream().<Atom>map(Textual::of).toList(), Text.of(""));
  }
}
