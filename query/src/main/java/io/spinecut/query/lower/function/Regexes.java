package io.spinecut.query.lower.function;

import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.DerivedTexts;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Words;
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
    String literal = text.literal();
    return literal != null ? Mask.of(regex.test(Slice.of(literal))) : text.matches(context, regex);
  }

  static Text replace(Context context, List<Text> arguments) {
    String flags = arguments.size() > 3 ? Patterns.literal(arguments.get(3)) : "";
    Regex regex = Patterns.compile(arguments.get(1), flags);
    if (regex.test(new Slice())) {
      throw Regex.bad("replace needs a pattern that doesn't match the empty string");
    }
    String written = Patterns.literal(arguments.get(2));
    Replacement replacement = new Replacement(regex, written);
    return DerivedTexts.mapRows(
        context,
        "replace " + written.length() + " " + written + " for " + regex,
        arguments.getFirst(),
        replacement.growth(),
        replacement);
  }

  /** The separator for {@code tokenize}, given its pattern and any flags. */
  private static Regex separator(List<Text> arguments) {
    Regex regex =
        Patterns.compile(
            arguments.getFirst(), arguments.size() > 1 ? Patterns.literal(arguments.get(1)) : "");
    if (regex.test(new Slice())) {
      throw Regex.bad("tokenize needs a pattern that doesn't match the empty string");
    }
    return regex;
  }

  static Value tokenize(Context context, List<Value> arguments) {
    List<Text> texts =
        arguments.stream().map(value -> Atoms.text(Singles.single(context, value))).toList();
    return texts.size() == 1
        ? new Words(Textual.of(DerivedTexts.normalized(context, texts.getFirst())), SPACE)
        : new Words(Textual.of(texts.getFirst()), separator(texts.subList(1, texts.size())));
  }
}
