package io.spinecut.query.lower.value;

import static io.spinecut.tree.JsonType.BOOLEAN;
import static io.spinecut.tree.JsonType.NUMBER;
import static io.spinecut.tree.JsonType.STRING;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.physical.Constant;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringForms;
import io.spinecut.tree.StringKind;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Orders the codes of a CSV column of versions by their parts: 3.10 follows 3.9. */
public final class Numberings {
  private static final Pattern PART = Pattern.compile("0*(\\d+)");
  private static final Pattern LONG_FRACTION = Pattern.compile("\\d+\\.\\d\\d+");
  private static final Pattern TENTH = Pattern.compile("\\d+\\.[1-9]\\d*0");
  private static final StringFacts WORDS =
      StringFacts.of(StringForms.NONE.with(StringKind.OTHER.form()));

  /**
   * Each part loses its leading zeros and gets its length before it, as a control character, so
   * text order is right.
   */
  private static final TextChange KEY =
      text -> {
        Matcher parts = PART.matcher(text.toString());
        Slice key =
            Slice.of(
                parts.replaceAll(
                    part -> Character.toString(Math.min(part.group(1).length(), ' ')) + "$1"));
        text.set(key.bytes(), key.start(), key.end());
      };

  private Numberings() {}

  static boolean areAll(Value atoms) {
    return StringFacts.among(atoms).areNumberings();
  }

  /** Strings that are in the order of some nodes' values. */
  static Value keys(Context context, Value nodes) {
    return Sequences.convertUntyped(
        context,
        nodes,
        (there, value) ->
            new Textual(
                key(there, value),
                value.present(),
                true,
                value.types().turning(Mask.ALL, STRING, NUMBER, BOOLEAN).having(WORDS)));
  }

  /** The same for strings that are no nodes' values. */
  static Value keysOfStrings(Context context, Value strings) {
    return Mapping.map(
        context,
        strings,
        (there, item, _) ->
            Atoms.apply(
                there,
                (Atom) item,
                (rows, it) -> Textual.of(key(rows, Atoms.string(it))).where(it.present())));
  }

  private static Text key(Context context, Textual value) {
    String name = "parts of a numbering";
    return value.text().constant() != null
        ? DerivedTexts.map(context, name, value.text(), KEY)
        : DerivedTexts.mapRows(context.where(value.present()), name, value.text(), 2, KEY);
  }

  /** For an ordering against numbers. A whole one bounds them rightly. */
  static void refuseBeside(Context context, Value nodes, Value numbers) {
    if (areAll(nodes)
        && !(numbers instanceof Numeric number
            && number.amounts().constant() instanceof Constant<BigDecimal> known
            && known.map("is whole", it -> it.stripTrailingZeros().scale() <= 0).decide())) {
      refuse(
          context.where(Sequences.exists(context, numbers)),
          nodes,
          "put the bound in quotes, as in x >= '3.9'");
    }
  }

  /** For an equality with numbers, of which 3.1 would find the release 3.10. */
  static void refuseEqual(Context context, Value nodes, Value numbers) {
    if (!areAll(nodes)) {
      return;
    }
    Value tenths =
        Sequences.convertUntyped(
            context,
            nodes,
            (there, code) ->
                Numeric.of(
                    Coercions.number(there, code)
                        .where(
                            CodeColumns.having(
                                there,
                                code,
                                "is a tenth release",
                                text -> TENTH.matcher(text.toString()).matches()))));
    context.check(
        Comparisons.general(context, Relation.EQUAL, tenths, numbers),
        StringChecks.CODE,
        "in this column 3.10 isn't 3.1, which it is as a number: put the value in quotes, as in x = '3.10'; or write number(x) to take it as an amount");
  }

  /** For {@code min}, {@code max} and quantiles, which take them as numbers. */
  public static void refuseExtremes(Context context, Value atoms) {
    if (areAll(atoms)) {
      refuse(context, atoms, "write sort(x)[last()] for the latest, and sort(x)[1] for the first");
    }
    refuseAmongOthers(context, atoms);
  }

  /** For an order of values that may come from other columns too, which have no parts. */
  static void refuseAmongOthers(Context context, Value atoms) {
    if (StringFacts.among(atoms).mayBeNumberings() && !areAll(atoms)) {
      refuse(context, atoms, "name the column of versions alone, without * or text()");
    }
  }

  private static void refuse(Context context, Value nodes, String rewrite) {
    var _ =
        Sequences.convertUntyped(
            context,
            nodes,
            (there, code) -> {
              Atoms.refuseValue(
                  there,
                  code.text(),
                  CodeColumns.having(
                      there,
                      code,
                      "has a long fraction",
                      text -> LONG_FRACTION.matcher(text.toString()).matches()),
                  StringChecks.CODE,
                  "in this column 3.10 follows 3.9, which it doesn't as a number: "
                      + rewrite
                      + "; or number(x) to take it as an amount");
              return code;
            });
  }
}
