package io.spinecut.query.lower.function;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Numeric;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atom.Truth;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Coercions;
import io.spinecut.query.lower.value.Comparisons;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.Dates;
import io.spinecut.query.lower.value.LocalDays;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.NodeSets;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.NodeKind;
import java.util.List;

/**
 * {@code deep-equal}. Each item gets one of the {@link Fingerprints} on its own row, so a join
 * carries those and not the records.
 */
final class DeepEquality {
  private DeepEquality() {}

  static Value test(Context context, List<Value> both) {
    if (both.stream().allMatch(Atom.class::isInstance)) {
      LocalDays.refuseBesideOffsets(context, both.getFirst(), both.getLast());
    }
    return Truth.of(
        Comparisons.general(
            context,
            Relation.EQUAL,
            fingerprints(context, both.getFirst()),
            fingerprints(context, both.getLast())));
  }

  /** They are all of one length, so they need no separator. */
  private static Value fingerprints(Context context, Value items) {
    return Joins.join(context, List.of(Mapping.map(context, items, (rows, it, _) -> of(rows, it))));
  }

  private static Value of(Context rows, Value item) {
    return switch (item) {
      case Atom atom -> Atoms.apply(rows, atom, DeepEquality::ofAtom);
      case Value.Row _ ->
          throw Refusal.unsupported("deep-equal takes no arrays: write (a, b) for [a, b]");
      default -> ofNode(rows, NodeSets.nodes(rows, item));
    };
  }

  private static Value ofNode(Context rows, Value.Nodes self) {
    if (self.attribute() != null) {
      String kind = self.isOwnText() ? "text" : "attribute";
      return ofLeaf(rows, self, Text.of(kind));
    }
    Mask containers = Mask.of(Labels.CONTAINERS);
    Context whole = rows.where(containers);
    Atom written = NodeFunctions.serialize(whole, self, Declaring.ITS_SCOPE, "deep-equal");
    var trees =
        RowFunctions.text(
            "fingerprint of a subtree",
            List.of(Atoms.text(written).whole(whole)),
            row -> Fingerprints.ofSerialized(row.text(0)));
    Text kind = Text.of("processing instruction");
    for (NodeKind each : List.of(NodeKind.TEXT, NodeKind.ATTRIBUTE, NodeKind.COMMENT)) {
      kind = Text.choose(Mask.of(Labels.of(each)), Text.of(Fingerprints.nameOf(each)), kind);
    }
    Text tree = Text.of(trees);
    Mask xmlDocument = Mask.of(Labels.DOCUMENT);
    var documents =
        RowFunctions.text(
            "fingerprint of a document",
            List.of(Atoms.text(written).whole(whole)),
            row -> Fingerprints.ofDocument(row.text(0)));
    return Sequences.choose(
        containers,
        Textual.of(Text.choose(xmlDocument, Text.of(documents), tree)),
        ofLeaf(rows.where(containers.not()), self, kind));
  }

  private static Atom ofLeaf(Context rows, Value.Nodes self, Text kind) {
    Text name = NodeFunctions.name(self, false);
    // Only an element's serialization tells which namespace a prefix stands for.
    var hasPrefix =
        RowFunctions.test(
            "has a declared prefix",
            List.of(name.whole(rows)),
            row -> row.text(0).contains(":") && !row.text(0).startsWith("xml:"));
    rows.check(
        Mask.of(hasPrefix),
        "UNSUPPORTED",
        "deep-equal takes no attribute with a prefix by itself: compare their elements, or their values");
    return ofParts(rows, kind, name, Atoms.valueOf(rows, self).text());
  }

  /** A JSON value is the same as an atom of its type, and XML's values are strings. */
  private static Atom ofAtom(Context rows, Atom atom) {
    Text type =
        switch (atom) {
          case Truth _ -> Text.of(Fingerprints.BOOLEAN);
          case Numeric number when number.unit() == Atom.Unit.NUMBER ->
              Text.of(Fingerprints.NUMBER);
          case Numeric other -> Text.of(other.unit().name());
          default -> typeOf(Coercions.scalar(rows, (Textual) atom));
        };
    // A date would print only the day of UTC on which it begins.
    Atom value = Dates.isDate(atom) ? Numeric.of(Dates.instant(rows, atom)) : atom;
    return ofParts(rows, type, Text.of(""), Atoms.text(value)).where(atom.present());
  }

  private static Text typeOf(Textual value) {
    return Text.choose(
        Coercions.ofType(value, JsonType.NUMBER).present(),
        Text.of(Fingerprints.NUMBER),
        Text.choose(
            Coercions.ofType(value, JsonType.BOOLEAN).present(),
            Text.of(Fingerprints.BOOLEAN),
            Text.choose(
                Coercions.ofType(value, JsonType.NULL).present(),
                Text.of(Fingerprints.NULL),
                Text.of(Fingerprints.STRING))));
  }

  private static Atom ofParts(Context rows, Text type, Text name, Text value) {
    return Textual.of(
        Text.of(
            RowFunctions.text(
                "fingerprint",
                List.of(type.whole(rows), name.whole(rows), value.whole(rows)),
                row -> Fingerprints.ofLeaf(row.text(0), row.text(1), row.text(2)))));
  }
}
