package io.spinecut.query.lower.value;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.kernel.TextChanges;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Operator;
import java.util.ArrayList;
import java.util.List;

/** Strings that are made from others. */
public final class DerivedTexts {
  private DerivedTexts() {}

  /** A cheap function of one string, which makes it no longer. */
  public static Text map(Context context, String name, Text text, TextChange body) {
    return text.constant() instanceof Constant<String> constant
        ? Text.of(constant.map(name, (String it) -> body.apply(it)))
        : mapRows(context, name, text, 1, body);
  }

  /** Any function of one string, which makes it at most {@code growth} times as long. */
  public static Text mapRows(
      Context context, String name, Text text, long growth, TextChange body) {
    return new Text.Column(
        Strings.map(name, text.whole(context), body), Mask.NONE, growth * text.column().growth());
  }

  public static Text normalized(Context context, Text text) {
    return text instanceof Text.StringValue value
        ? new Text.Normalized(value)
        : map(context, "normalize-space", text, TextChanges.NORMALIZE_SPACE);
  }

  public static Text join(Context context, List<Atom> atoms, Text separator) {
    Operator<Texts> between = separator.whole(context);
    List<Operator<Texts>> parts = new ArrayList<>();
    List<Operator<long[]>> present = new ArrayList<>();
    // A literal between the parts adds no more than one in each of them would.
    long growth =
        separator.constant() != null ? 0 : (atoms.size() - 1) * separator.column().growth();
    for (Atom atom : atoms) {
      Textual string = Atoms.string(atom);
      present.add(string.present().operator());
      parts.add(string.text().whole(context.where(string.present())));
      growth += string.text().column().growth();
    }
    return new Text.Column(
        Strings.join(parts, present, between),
        Mask.NONE,
        Math.max(growth, 1),
        null,
        Constant.of("").equals(separator.constant()) ? ChosenLiterals.joined(atoms) : List.of());
  }
}
