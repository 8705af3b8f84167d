package io.spinecut.query.lower.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.kernel.TextChanges;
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
import io.spinecut.query.regex.Searcher;
import io.spinecut.tree.Slice;
import io.spinecut.tree.memory.GrowingBytes;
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
      throw Patterns.bad("replace needs a pattern that doesn't match the empty string");
    }
    String written = Patterns.literal(arguments.get(2));
    String replacement = flags.contains("q") ? Matcher.quoteReplacement(written) : written;
    String groups = "0-" + Math.min(regex.pattern().groupCount(), 9);
    if (!Pattern.matches("(?s)(?:[^\\\\$]|\\\\[\\\\$]|\\$[" + groups + "])*", replacement)
        || Pattern.matches("(?s).*\\$\\d\\d.*", replacement.replaceAll("\\\\.", "_"))) {
      throw Patterns.bad(
          "in a replacement, '$' takes one digit that names a group, and '\\' takes '$' or '\\'");
    }
    return DerivedTexts.map(
        context,
        "replace " + replacement.length() + " " + replacement + " for " + regex,
        arguments.getFirst(),
        replacement.length() + 1L,
        replacing(regex, replacement));
  }

  /** Only a replacement that names a group needs RE2/J, and only for a text with a match. */
  private static TextChange replacing(Regex regex, String replacement) {
    if (replacement.replaceAll("\\\\.", "").contains("$")) {
      return text -> {
        if (regex.test(text)) {
          TextChanges.viaString(
              text,
              replacement.length() + 1L,
              it -> regex.pattern().matcher(it).replaceAll(replacement));
        }
      };
    }
    Slice plain = Slice.of(replacement.replaceAll("\\\\(.)", "$1"));
    return text -> {
      Searcher searcher = regex.searcher();
      if (searcher.find(text, text.start())) {
        var result = new GrowingBytes();
        int from = text.start();
        do {
          result.write(text.bytes(), from, searcher.matchStart() - from);
          result.write(plain.bytes(), 0, plain.length());
          from = searcher.matchEnd();
        } while (searcher.find(text, from));
        result.write(text.bytes(), from, text.end() - from);
        text.set(result.toByteArray(), 0, result.size());
      }
    };
  }

  /** The separator for {@code tokenize}, given its pattern and any flags. */
  private static Regex separator(List<Text> arguments) {
    Regex regex =
        Patterns.compile(
            arguments.getFirst(), arguments.size() > 1 ? Patterns.literal(arguments.get(1)) : "");
    if (regex.test(new Slice())) {
      throw Patterns.bad("tokenize needs a pattern that doesn't match the empty string");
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
