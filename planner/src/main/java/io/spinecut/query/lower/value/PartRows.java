package io.spinecut.query.lower.value;

import io.spinecut.query.column.Cells;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Carrier;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Link;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.model.Answer;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.scan.AsBytes;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.scan.PartColumns;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Parts;
import io.spinecut.tree.Slice;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;

/**
 * Rows for items that are no nodes' own: the words of a string, say, or the nodes that several rows
 * list. Each has an owner in the document, and {@link Link.Owner} leads there. As a carrier, this
 * leads from an owner to its parts.
 *
 * @param owners the rows whose lists are made
 */
public record PartRows(Parts<Datum> parts, Mask owners) implements Carrier {
  /** The parts of the lists on the wanted rows of a context. */
  static PartRows of(Context context, Operator<Cells<List<Datum>>> lists) {
    return ofParts(context, new Parts<>(lists));
  }

  static PartRows ofParts(Context context, Parts<Datum> parts) {
    if (!context.isInDocument()) {
      throw Refusal.unsupported(
          "a group or a word can't have a sequence of its own to go through: count it, join it"
              + " with string-join, or take one item by position");
    }
    return new PartRows(parts, context.wanted());
  }

  /** The matches that a pure function, which the name tells apart, finds in a text. */
  public static Value ofText(
      Context context, String name, Text text, Function<Slice, List<String>> finder) {
    if (!context.isInDocument() && text.isConstant()) {
      Value.Nodes root = new Value.Nodes(context.compilation().root(), null);
      return new Value.Each(root, ofText(context.enter(root), name, text, finder));
    }
    PartRows rows =
        of(
            context,
            Carrying.map(
                name,
                AsBytes.bytes(context.wanted().operator(), text.whole(context)),
                bytes ->
                    finder.apply(new Slice().set(bytes, 0, bytes.length)).stream()
                        .<Datum>map(part -> new Datum.Plain(Answer.Type.STRING, part))
                        .toList()));
    return new Value.Parted(
        rows, Mask.ALL, rows.value(new Atom.Textual(text, Mask.ALL, true).from(Origins.MATCH)));
  }

  /** One part for each of some values that a wanted row has. */
  static PartRows ofValues(Context context, List<Field> values) {
    return of(context, PartColumns.listOf(context.wanted().operator(), values));
  }

  @Override
  public <V> Operator<Cells<V>> carry(Combiner<V> combiner, Operator<Cells<V>> values) {
    return PartColumns.toOwner(parts, combiner, values);
  }

  Route toOwner() {
    return Route.SELF.then(new Link.Owner(parts, this));
  }

  /** The parts of some rows. */
  Mask ownedBy(Mask rows) {
    Mask all = Mask.of(Carrying.valid(values()));
    return owners.implies(rows) ? all : all.and(toOwner().backward(Gathers.ANY, rows));
  }

  Operator<Cells<Datum>> values() {
    return PartColumns.values(parts);
  }

  /** Each part's value, which is of the same type as the model. */
  Atom value(Atom model) {
    return Fields.atom(values(), model);
  }

  Amounts sumOfOthers(Amounts amounts, boolean after) {
    return Amounts.everywhere(PartColumns.sumOfOthers(parts, amounts.operator(), after));
  }

  /** A number that no other part has. */
  Amounts numbers() {
    Amounts owner = Numeric.of(Amounts.RANK).via(toOwner()).amounts();
    Amounts room = Amounts.of(Constant.of(BigDecimal.valueOf(Integer.MAX_VALUE)));
    return owner.times(room).plus(sumOfOthers(Amounts.ONE, false));
  }

  /** The order of one owner's parts. */
  public SortKey order() {
    return SortKey.ascending(Numeric.of(sumOfOthers(Amounts.ONE, false)));
  }
}
