package io.spinecut.query.lower.function;

import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.DerivedTexts;
import io.spinecut.query.lower.value.PartRows;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.StringArguments;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Words;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.regex.Captures;
import io.spinecut.query.regex.Regex;
import io.spinecut.query.regex.Replacement;
import io.spinecut.tree.Slice;
import java.util.List;

/** The functions that take a pattern. */
final class Regexes {
  private static final Regex SPACE = Patterns.compile(Text.of(" "), "");

  private Regexes() {}

  static Mask matches(Context context, List<Text> arguments) {
    String flags = arguments.size() > 2 ? Patterns.literal(arguments.get(2)) : "";
    Regex regex = Patterns.compile(arguments.get(1), flags);
    Text text = arguments.getFirst();
    if (!text.isConstant()) {
      return text.matches(context, regex);
    }
    if (text.constant() instanceof Constant<String> known
        && context.compilation().mayMatchWhilePlanning(known)) {
      return Mask.of(regex.test(Slice.of(known.decide())));
    }
    // On the document node one task does the work, and only for as long as the query is wanted.
    Mask root = context.compilation().root().forward(Mask.ALL);
    return root.and(Text.choose(root, text, Text.of("")).matches(context, regex)).any();
  }

  static Text replace(Context context, List<Text> arguments) {
    String flags = arguments.size() > 3 ? Patterns.literal(arguments.get(3)) : "";
    Regex regex = Patterns.compile(arguments.get(1), flags);
    if (regex.mayBeEmpty()) {
      throw Regex.bad("replace needs a pattern that doesn't match the empty string");
    }
    String written = Patterns.literal(arguments.get(2));
    Replacement replacement = new Replacement(regex, written);
    String name = "replace " + written.length() + " " + written + " for " + regex;
    Text text = arguments.getFirst();
    if (replacement.growth() == 1
        || replacement.growth() * text.column().growth() <= Text.MAX_GROWTH) {
      return DerivedTexts.mapRows(context, name, text, replacement.growth(), replacement);
    }
    // Each row may cost as much as the longest string, so the others are left out.
    Mask rows = text.isConstant() ? Mask.ALL : context.wanted();
    var source = Strings.choose(rows.operator(), text.whole(context), Strings.EMPTY);
    var replaced = Strings.map("bounded " + name, source, replacement.upTo(Text.MAX_BYTES));
    context.check(
        Mask.of(Strings.longerThan(Text.MAX_BYTES, replaced)),
        "STRING_TOO_LONG",
        "replacements that could make a string over %d times as long may give at most %d bytes"
            .formatted(Text.MAX_GROWTH, Text.MAX_BYTES));
    return Text.of(replaced);
  }

  /** Given a pattern and any flags. */
  private static Regex nonEmpty(String function, List<Text> arguments) {
    Regex regex =
        Patterns.compile(
            arguments.getFirst(), arguments.size() > 1 ? Patterns.literal(arguments.get(1)) : "");
    if (regex.mayBeEmpty()) {
      throw Regex.bad(function + " needs a pattern that doesn't match the empty string");
    }
    return regex;
  }

  static Value tokenize(Context context, List<Value> arguments) {
    Atom string = Singles.single(context, StringArguments.checked(context, arguments.getFirst()));
    List<Text> pattern =
        arguments.stream().skip(1).map(value -> StringArguments.text(context, value)).toList();
    return Words.of(
        context,
        string,
        (rows, own) ->
            pattern.isEmpty()
                ? new Words(Textual.of(DerivedTexts.normalized(rows, Atoms.text(own))), SPACE)
                : new Words(Textual.of(Atoms.text(own)), nonEmpty("tokenize", pattern)));
  }

  /** The values of the matches or groups that {@code analyze-string} finds. */
  static Value captures(Context context, List<Value> arguments, boolean outermost) {
    List<Text> texts =
        arguments.stream().skip(1).map(value -> StringArguments.text(context, value)).toList();
    Regex regex = nonEmpty("analyze-string", texts.subList(1, texts.size()));
    var captures =
        new Captures(
            regex, NumberFunctions.wholeLiteral(arguments.getFirst(), "a group"), outermost);
    return PartRows.ofText(context, captures.toString(), texts.getFirst(), captures::in);
  }
}
