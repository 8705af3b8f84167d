package io.spinecut.query.lower.function;

import io.spinecut.query.analyze.MisleadingNames;
import io.spinecut.query.column.Texts;
import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Carried;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Reach;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.lower.value.Atoms;
import io.spinecut.query.lower.value.Context;
import io.spinecut.query.lower.value.DerivedTexts;
import io.spinecut.query.lower.value.Mapping;
import io.spinecut.query.lower.value.NodeSets;
import io.spinecut.query.lower.value.RepeatedKeys;
import io.spinecut.query.lower.value.Sequences;
import io.spinecut.query.lower.value.Singles;
import io.spinecut.query.lower.value.Text;
import io.spinecut.query.lower.value.Value;
import io.spinecut.query.lower.value.Value.Nodes;
import io.spinecut.query.operator.item.NameCounts;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.sink.Listing;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.NodeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;

/**
 * {@code path}: each node above writes its own step, and those are joined as by {@code
 * string-join}.
 */
final class NodePaths {
  private static final Pattern PLAIN_KEY = Pattern.compile("[A-Za-z_]\\w*");

  private NodePaths() {}

  static Value path(Context context, Value value) {
    if (value instanceof Nodes nodes && nodes.isConstant()) {
      Singles.requireAtMostOne(context, nodes);
      Context whole = context.detach();
      return of(
          whole, nodes.where(Sequences.count(whole, nodes).atLeast(2).not()), Listing.MAX_ROWS);
    }
    return Singles.single(
        context,
        Mapping.map(
            context,
            value,
            (rows, item, _) -> of(rows, NodeSets.nodes(rows, item), ItemSet.MAX_ITEMS)));
  }

  /** No text is made for a node that is too deep. */
  private static Atom of(Context context, Nodes node, int mostSteps) {
    Route up =
        node.route().then(Route.move(Reach.ANCESTOR_OR_SELF)).keep(Mask.of(Labels.DOCUMENT).not());
    Mask tooDeep = Sequences.count(context, new Nodes(up, null)).atLeast(mostSteps + 1);
    context.check(
        tooDeep,
        "PATH_TOO_DEEP",
        "path takes %d steps here. List them, as in ancestor-or-self::*/name()"
            .formatted(mostSteps));
    Context shallow = context.where(context.live().and(tooDeep).any().not());
    Nodes above = new Nodes(up, null).where(shallow.wanted());
    Atom step = Textual.of(step(shallow.enter(above)));
    Atom steps = (Atom) Joins.join(shallow, List.of(new Value.Each(above, step)));
    Text path =
        DerivedTexts.join(
            shallow, List.of(steps, Textual.of(lastStep(context, node))), Text.of(""));
    return new Textual(Text.choose(up.exists(), path, Text.of("/")), node.route().exists(), false);
  }

  /** To a node that has no row, from its element. */
  private static Text lastStep(Context context, Nodes node) {
    if (!(node.attribute() instanceof String name) || node.isOwnText()) {
      return Text.of(node.isOwnText() ? "/text()[1]" : "");
    }
    return Text.of(
        RowFunctions.text(
            "step to @" + name,
            List.of(MisleadingNames.of(context.compilation().profile())),
            row -> "/@" + (MisleadingNames.includes(row.text(0), name) ? byName(name) : name)));
  }

  private static String byName(String name) {
    return "*[name() = '" + name.replace("'", "''") + "']";
  }

  private static Text step(Context rows) {
    Mask inXml = Atoms.xmlNodes(rows.compilation());
    Mask attributes = Mask.of(Labels.ATTRIBUTES);
    Mask items = Mask.of(Labels.named(NodeKind.ELEMENT, "_")).and(inXml.not());
    Operator<Texts> test =
        RowFunctions.text(
            "test of a step",
            List.of(
                new Text.Name(false).whole(rows),
                inXml.operator(),
                attributes.operator(),
                is(NodeKind.TEXT),
                is(NodeKind.COMMENT),
                is(NodeKind.PROCESSING_INSTRUCTION),
                MisleadingNames.of(rows.compilation().profile())),
            NodePaths::test);
    Mask siblings =
        Reach.PARENT
            .gather(Gathers.ANY, rows.wanted().or(Mask.of(Labels.DOCUMENT)))
            .and(inXml)
            .and(attributes.not());
    Amounts before =
        Reach.PRECEDING_SIBLING
            .gather(Gathers.SUM, items.indicator())
            .where(items)
            .orElse(namesakesBefore(rows.wanted(), siblings, test))
            .orZero();
    Mask members = Mask.of(Labels.ELEMENTS).and(inXml.not()).and(items.not());
    return Text.of(
        RowFunctions.text(
            "step of a path",
            List.of(
                test,
                before.plus(Amounts.ONE).where(attributes.or(members).not()).operator(),
                RepeatedKeys.positions(rows, members).operator()),
            NodePaths::withPosition));
  }

  private static String withPosition(RowFunctions.Row row) {
    String test = row.text(0);
    if (row.number(2) instanceof BigDecimal at) {
      // A position straight after a key would be refused if that holds an array.
      return "/*[self::" + test + "][" + at.toPlainString() + "]";
    }
    return "/"
        + test
        + (row.number(1) instanceof BigDecimal at ? "[" + at.toPlainString() + "]" : "");
  }

  private static Operator<long[]> is(NodeKind kind) {
    return Mask.of(Labels.of(kind)).operator();
  }

  private static String test(RowFunctions.Row row) {
    String name = row.text(0);
    boolean isPlain =
        (row.holds(1) || PLAIN_KEY.matcher(name).matches())
            && !MisleadingNames.includes(row.text(6), name);
    String test = isPlain ? name : byName(name);
    if (row.holds(2)) {
      return "@" + test;
    }
    if (row.holds(3) || row.holds(4)) {
      return row.holds(3) ? "text()" : "comment()";
    }
    if (row.holds(5)) {
      return "processing-instruction(" + name + ")";
    }
    return test;
  }

  private static Amounts namesakesBefore(Mask wanted, Mask siblings, Operator<Texts> test) {
    if (siblings.isNone()) {
      return Amounts.NONE;
    }
    var own =
        Carrying.fromFields(
            "name",
            NameCounts.SUM,
            siblings.operator(),
            List.of(Field.of(new Field.StringCase(siblings.operator(), test))),
            name -> NameCounts.once(name.getFirst().text()));
    var totals = Reach.PRECEDING_SIBLING.gather(new Carried<>(NameCounts.SUM), own);
    return Amounts.of(NameCounts.ofOwn(test, Carrying.where(wanted.operator(), totals)));
  }
}
