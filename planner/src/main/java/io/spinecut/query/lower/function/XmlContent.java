package io.spinecut.query.lower.function;

import io.spinecut.query.logical.Labels;
import io.spinecut.query.logical.Refusal;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.DerivedTexts;
import io.spinecut.query.lower.value.ItemTypes;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.NodeSets;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.text.Serialization.Declaring;
import io.spinecut.query.physical.Constant;
import io.spinecut.query.rewrite.NewElements;
import io.spinecut.query.syntax.Constructors;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Writes the parts of a {@linkplain NewElements new element}. */
final class XmlContent {
  /** That of a quotation mark. */
  private static final int LONGEST_ESCAPE = 6;

  private XmlContent() {}

  static void register(Library library) {
    library.add(
        NewElements.CONTENT, (context, items) -> content(context, items, Declaring.ITS_SCOPE));
    library.add(
        NewElements.CONTENT_BELOW_A_DEFAULT,
        (context, items) -> content(context, items, Declaring.ITS_SCOPE_AND_A_DEFAULT));
    library.add(
        NewElements.ATTRIBUTE,
        (context, value) -> escaped(context, joined(context, value, " "), true));
  }

  private static Value content(Context context, Value items, Declaring declaring) {
    if (ItemTypes.isAtoms(items)) {
      return escaped(context, joined(context, items, " "), false);
    }
    if (!ItemTypes.isNodes(items)) {
      throw Refusal.unsupported(
          "nodes and values need braces of their own: write {$a}{1} for {$a, 1}");
    }
    return joined(
        context,
        Mapping.map(
            context, items, (rows, item, _) -> node(rows, NodeSets.nodes(rows, item), declaring)),
        "");
  }

  private static Value node(Context rows, Value.Nodes self, Declaring declaring) {
    Mask texts =
        self.attribute() == null ? Mask.of(Labels.of(NodeKind.TEXT)) : Mask.of(self.isOwnText());
    Mask elements =
        self.attribute() == null
            ? Mask.of(Labels.ELEMENTS).and(Atoms.xmlNodes(rows.compilation()))
            : Mask.NONE;
    rows.check(
        texts.or(elements).not(),
        "TYPE_ERROR",
        "a new element can hold XML elements, text and values: for this node's value, write data(...)");
    Context ofTexts = rows.where(texts);
    return Sequences.choose(
        texts,
        escaped(ofTexts, Atoms.valueOf(ofTexts, self), false),
        NodeFunctions.serialize(rows.where(elements), self, declaring));
  }

  private static Atom joined(Context context, Value items, String separator) {
    return (Atom) Joins.join(context, List.of(items, Textual.of(Text.of(separator))));
  }

  private static Atom escaped(Context context, Atom value, boolean inAttribute) {
    UnaryOperator<String> escape = text -> escape(text, inAttribute);
    String name = inAttribute ? "escape a value" : "escape text";
    Text text = Atoms.text(value);
    Atoms.refuseValue(
        context,
        text,
        notXml(context, text),
        "TYPE_ERROR",
        "this text has a control character, which XML can't hold: write replace(., '\\p{C}', ' ')");
    return Textual.of(
        text.constant() instanceof Constant<String> known
            ? Text.of(known.map(name, escape))
            : DerivedTexts.mapRows(
                context,
                name,
                text,
                LONGEST_ESCAPE,
                slice -> {
                  Slice changed = Slice.of(escape.apply(slice.toString()));
                  slice.set(changed.bytes(), changed.start(), changed.end());
                }));
  }

  private static Mask notXml(Context context, Text text) {
    Predicate<String> test = it -> !it.codePoints().allMatch(Constructors::isXml);
    return text.constant() instanceof Constant<String> known
        ? Mask.of(known.map("is not XML", test::test).decide())
        : Mask.of(Strings.test("is not XML", text.whole(context), it -> test.test(it.toString())));
  }

  private static String escape(String text, boolean inAttribute) {
    String common = text.replace("&", "&amp;").replace("<", "&lt;").replace("\r", "&#13;");
    return inAttribute
        ? common.replace("\"", "&quot;").replace("\t", "&#9;").replace("\n", "&#10;")
        : common.replace(">", "&gt;");
  }
}
