package io.spinecut.query.lower.value;

import static io.spinecut.tree.JsonType.NONE;
import static io.spinecut.tree.JsonType.NUMBER;
import static io.spinecut.tree.JsonType.STRING;

import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.TextUse;
import io.spinecut.query.physical.Constant;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringKind;
import io.spinecut.tree.VersionNames;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Refuses to order dotted numerals under {@link VersionNames}. Neither as text nor as a number does
 * 3.10 follow 3.9, and only the query's author knows whether it should.
 */
public final class VersionNumbers {
  /** As in 3.9, v2.0rc1 and v10, but not in 31.12.2019 or in a time. */
  private static final Pattern NUMBERED =
      Pattern.compile(
          "(?!\\d\\d?\\.\\d\\d?\\.(19|20)\\d\\d\\b)[^:]*?\\d\\.\\d|[A-Za-z][A-Za-z _-]*+[1-9]\\d++\\z");

  /** Numbers without one are in the order of their parts. */
  private static final Pattern LONG_FRACTION = Pattern.compile("\\d++\\.(\\d\\d|\\d\\.\\d)");

  private static final Pattern TENTH = Pattern.compile("\\d++\\.[1-9]\\d*0\\z");

  private static final Labels TEXT = Labels.of(NodeKind.TEXT);

  private VersionNumbers() {}

  /** The labels among some that have such a name. */
  private record Named(Labels labels) implements Predicate<Label> {
    @Override
    public boolean test(Label label) {
      return labels.test(label) && VersionNames.matches(label.name());
    }
  }

  /**
   * The value of one of some nodes, which remembers such a name of theirs, or of a text's parent.
   */
  static Textual noted(Textual value, Context context, Value nodes, Labels own) {
    Labels labels = own;
    if (own.equals(TEXT) && nodes instanceof Value.Nodes texts) {
      List<Mask> levels = texts.route().labelsByLevel();
      int parent = levels.size() - (texts.isOwnText() ? 1 : 2);
      labels = parent < 0 ? context.wanted().labels() : levels.get(parent).labels();
    }
    return labels.alternatives().stream().anyMatch(VersionNumbers::isNamed)
        ? new Textual(
            value.text(),
            value.present(),
            value.untyped(),
            value.types().having(new StringFacts(value.types().forms(), true)))
        : value;
  }

  private static boolean isNamed(Labels.Alternative label) {
    return label.local() instanceof String name && VersionNames.matches(name);
  }

  /** For the atoms that are one key of a sort. */
  static void refuseSort(Context context, Value atoms) {
    String rewrite = "write natural-key(x) to sort by their parts";
    refuse(context, atoms, () -> Mask.ALL, NUMBERED, rewrite, NONE, STRING);
    refuse(context, atoms, () -> Mask.ALL, LONG_FRACTION, rewrite, NUMBER);
  }

  /** For {@code min}, {@code max} and quantiles, which take them as numbers. */
  public static void refuseExtremes(Context context, Value atoms) {
    String rewrite =
        "write (for $v in x order by natural-key($v) descending return string($v))[1] for the latest";
    refuse(context, atoms, () -> Mask.ALL, LONG_FRACTION, rewrite, NONE, STRING, NUMBER);
  }

  /** For one side of {@code <} and the like. A whole number bounds them rightly. */
  static void refuseOrder(Context context, Value nodes, Value others) {
    if (mayBeAmong(context, nodes)
        && !(others instanceof Numeric number
            && (!Atoms.isNumber(number)
                || (number.amounts().constant() instanceof Constant<BigDecimal> known
                    && known
                        .map("is whole", it -> it.stripTrailingZeros().scale() <= 0)
                        .decide())))) {
      String rewrite =
          "write natural-key on both sides, as in natural-key(x) >= natural-key('3.9')";
      Supplier<Mask> beside = () -> Sequences.exists(context, others);
      refuse(context, nodes, beside, NUMBERED, rewrite, NONE, STRING, NUMBER);
    }
  }

  /** For an equality with numbers, of which 3.1 would find the JSON string "3.10". */
  static void refuseEqual(Context context, Value nodes, Value numbers) {
    if (!StringFacts.among(nodes).areVersions()
        || !ItemTypes.anyUntyped(nodes, it -> it.types().mayBe(STRING))) {
      return;
    }
    Value tenths =
        Sequences.convertUntyped(
            context,
            nodes,
            (there, value) ->
                Numeric.of(
                    Coercions.number(there, value.where(beginning(there, value, TENTH, STRING)))));
    context.check(
        Comparisons.general(context, Relation.EQUAL, tenths, numbers),
        StringChecks.CODE,
        "the version 3.10 isn't 3.1, which it is as a number: put the value in quotes, as in"
            + " x = '3.10'; or write number(x) to take it as a number");
  }

  private static void refuse(
      Context context,
      Value nodes,
      Supplier<Mask> asking,
      Pattern start,
      String rewrite,
      JsonType... types) {
    if (mayBeAmong(context, nodes)) {
      var _ =
          Sequences.convertUntyped(
              context.where(asking.get()),
              nodes,
              (there, value) -> {
                Atoms.refuseValue(
                    there,
                    value.text(),
                    beginning(there, value, start, types),
                    StringChecks.CODE,
                    "versions would be ordered so that 3.10 comes before 3.9: "
                        + rewrite
                        + "; or number(x) or string(x) to take them as numbers or as text");
                return value;
              });
    }
  }

  private static boolean mayBeAmong(Context context, Value atoms) {
    return ItemTypes.anyUntyped(atoms, value -> !rowsOf(context, value).isNone());
  }

  /** The rows whose value has such a name and one of some types, and begins so. */
  private static Mask beginning(Context context, Textual value, Pattern start, JsonType... types) {
    Mask rows = rowsOf(context, value).and(Coercions.ofType(value, types).present());
    if (rows.isNone() || !value.types().mayBe(types)) {
      return Mask.NONE;
    }
    var head = value.text().use(context.where(rows), TextUse.head(StringKind.MOST_BYTES));
    return rows.and(Mask.of(Strings.test("begins as " + start, head, it -> begins(it, start))));
  }

  private static boolean begins(Slice text, Pattern start) {
    int end = text.start() + Math.min(text.length(), StringKind.MOST_BYTES);
    return start.matcher(new Slice().set(text.bytes(), text.start(), end).toString()).lookingAt();
  }

  /** On its own row a value tells its name, as it has to after a wildcard or {@code text()}. */
  private static Mask rowsOf(Context context, Textual value) {
    if (!(value.text() instanceof Text.StringValue own)) {
      return value.types().strings().areVersions() ? Mask.ALL : Mask.NONE;
    }
    Labels labels = own.wanted().labels();
    if (labels.alternatives().stream().allMatch(it -> it.local() != null && !isNamed(it))) {
      return Mask.NONE;
    }
    if (labels.alternatives().stream().allMatch(VersionNumbers::isNamed)) {
      return Mask.ALL;
    }
    Labels text = labels.and(TEXT);
    Mask parents = text.isEmpty() ? Mask.NONE : named(context, Labels.ELEMENTS);
    return named(context, labels.and(Labels.ELEMENTS.or(Labels.ATTRIBUTES)))
        .or(parents.isNone() ? parents : Mask.of(text).and(parents.scan(Axis.PARENT)));
  }

  private static Mask named(Context context, Labels labels) {
    var test = new LabelTest(labels.toTest().kinds(), null, new Named(labels));
    return !labels.isEmpty() && context.compilation().profile().mayOccur(test)
        ? Mask.of(Nodes.labelled(test))
        : Mask.NONE;
  }
}
