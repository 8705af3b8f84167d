package io.spinecut.query.lower.value;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.Serialization;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.query.operator.text.TextUse;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Field.NodeCase;
import io.spinecut.query.physical.Field.Whole;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.UnquotedStrings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Shows the node of the row in hand. A JSON array or object shows its JSON text. */
final class References {
  /** How many whole values may hold one node, so that a listing is linear in the document. */
  private static final int MOST_NESTED = 32;

  private References() {}

  /** For a route that stays on its row, in the context of the rows that it keeps. */
  static Field of(Context context, Nodes self) {
    Mask present = self.route().exists();
    JsonTypes types = Atoms.valueOf(context, self).types();
    Mask scalars = types.is(JsonType.ARRAY, JsonType.OBJECT).not();
    List<Field.Case> cases = new ArrayList<>();
    if (!scalars.isAll()) {
      cases.add(json(context.where(scalars.not()), present.and(scalars.not())));
    }
    if (!scalars.isNone()) {
      cases.addAll(withText(context, self, types, scalars).cases());
    }
    return new Field(List.copyOf(cases));
  }

  private static NodeCase json(Context context, Mask present) {
    Mask shown = context.live();
    UnquotedStrings unquoted = UnquotedCells.below(context);
    if (!context.compilation().showsWholeValues()) {
      Function<Mask, Operator<Texts>> start =
          rows ->
              new Serialization(rows.operator(), NodeCase.TEXT_BYTES, unquoted, Declaring.NOTHING);
      return new NodeCase(
          present.operator(),
          start.apply(shown),
          Whole.NOTHING,
          few -> start.apply(Mask.of(few).and(shown)),
          null,
          UnquotedStrings.NONE);
    }
    Mask nested = Reach.ANCESTOR.gather(Gathers.SUM, Amounts.ONE.where(shown)).atLeast(MOST_NESTED);
    context.check(
        nested,
        "NESTED_SUBTREES",
        ("this value is inside "
                + MOST_NESTED
                + " others that are listed, and writing each whole is")
            + " quadratic: list outermost(...), or some members of each, as in [$x/id, $x/text]");
    Operator<Texts> text =
        new Serialization(
            shown.and(nested.not()).operator(), Text.MAX_BYTES, unquoted, Declaring.NOTHING);
    return new NodeCase(
        present.operator(), text, Whole.EVERYTHING, _ -> text, null, UnquotedStrings.NONE);
  }

  private static Field withText(Context context, Nodes self, JsonTypes types, Mask scalars) {
    Mask present = self.route().exists();
    if (!context.compilation().showsWholeValues()) {
      return Field.of(start(context.where(scalars), self, present, scalars, Whole.NOTHING));
    }
    Mask leaves =
        types.mayBe(JsonType.NONE) && self.attribute() == null
            ? scalars.and(parents(context).not())
            : scalars;
    Context atLeaves = context.where(leaves);
    var text = Atoms.valueOf(atLeaves, self).text().forShowing().whole(atLeaves);
    Mask others = scalars.and(leaves.not());
    return Field.of(
        new NodeCase(
            present.and(leaves).operator(),
            text,
            Whole.EVERYTHING,
            _ -> text,
            member(self),
            UnquotedCells.on(context)),
        start(context.where(others), self, present, others, Whole.ATTRIBUTES));
  }

  /** The rows that have child elements. */
  private static Mask parents(Context context) {
    Labels labels = context.wanted().labels().and(Labels.CONTAINERS);
    var profile = context.compilation().profile();
    return labels.isEmpty() || !profile.mayHaveChildRows(labels.toTest())
        ? Mask.NONE
        : Mask.of(Labels.ELEMENTS).scan(Axis.CHILD);
  }

  /** A reference with the start of the text on some rows, and with none on the others. */
  private static NodeCase start(
      Context context, Nodes self, Mask present, Mask withText, Whole whole) {
    Textual value = Atoms.valueOf(context, self);
    Operator<Texts> start = value.text().use(context, TextUse.head(NodeCase.TEXT_BYTES));
    var narrowed = value.text() instanceof Text.StringValue own ? own.starts() : null;
    return new NodeCase(
        present.operator(),
        Strings.choose(withText.operator(), start, Strings.EMPTY),
        whole,
        few ->
            Strings.choose(
                withText.operator(), narrowed == null ? start : narrowed.apply(few), Strings.EMPTY),
        member(self),
        UnquotedCells.on(context));
  }

  private static @Nullable Label member(Nodes self) {
    if (self.attribute() == null) {
      return null;
    }
    return self.isOwnText()
        ? new Label(NodeKind.TEXT, "", JsonType.NONE)
        : new Label(NodeKind.ATTRIBUTE, self.attribute(), JsonType.NONE);
  }
}
