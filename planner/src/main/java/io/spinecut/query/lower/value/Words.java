package io.spinecut.query.lower.value;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.text.WordParts;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.regex.Regex;
import io.spinecut.query.regex.Searcher;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.WordTest;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * What {@code tokenize} gives: the parts of each row's string. They get no rows just to be counted,
 * compared or taken by position.
 */
public record Words(Textual source, Regex separator) implements Value {
  /** The longest list that is searched for item by item. Parts are looked up in a longer one. */
  private static final int MAX_SEARCHES = 100;

  /** The same parts on rows of their own, for what has to go through them. */
  public Value onRows(Context context) {
    if (!context.isInDocument() && isConstant()) {
      Nodes root = new Nodes(context.compilation().root(), null);
      return new Each(root, onRows(context.enter(root)));
    }
    var text = Atoms.text(source).whole(context);
    PartRows rows =
        PartRows.ofParts(context, WordParts.of(context.wanted().operator(), text, separator));
    Text word = source.text().derived(WordParts.texts(rows.parts()));
    return new Parted(
        rows, Mask.ALL, new Textual(word, Mask.of(Carrying.valid(rows.values())), false));
  }

  @Override
  public Value where(Mask rows) {
    return new Words(source.where(rows), separator);
  }

  @Override
  public boolean isConstant() {
    return source.isConstant();
  }

  @Override
  public Value via(Route route) {
    return new Words(source.via(route), separator);
  }

  Amounts count(Context context) {
    Text text = Atoms.text(source);
    return Amounts.everywhere(
        Strings.count(
            name("count"),
            context.candidates(text.isConstant()).operator(),
            text.whole(context),
            this::count));
  }

  /** The part at a range's one position. */
  Atom at(Context context, PositionRange position) {
    Text text = Atoms.text(source);
    var part =
        Strings.map(
            name((position.fromEnd() ? "last " : "first ") + position.low()),
            text.whole(context),
            value ->
                select(
                    value,
                    position.fromEnd() ? count(value) - position.low() : position.low() - 1));
    Mask present =
        position.low() == 1
            ? Mask.of(Strings.compare(text.whole(context), Relation.NOT_EQUAL, Strings.EMPTY))
            : count(context).atLeast(position.low());
    return new Textual(text.derived(part), present, false);
  }

  /** On the parts of the rows that have these words, the word at a position that each gives. */
  Atom at(Context owners, Context parts, Amounts position) {
    Text text = Atoms.text(source);
    var found =
        WordParts.at(
            Objects.requireNonNull(parts.focus().parts()).parts(),
            owners.wanted().operator(),
            text.whole(owners),
            separator,
            position.operator());
    return new Textual(text.derived(found.texts()), Mask.of(found.present()), false);
  }

  /** The rows where some part compares so with one of a list of single values. */
  Mask compare(Context context, Relation relation, Value others) {
    if (others instanceof Items list
        && list.items().size() > MAX_SEARCHES
        && relation == Relation.EQUAL
        && context.isInDocument()
        && Literals.isLongList(list)) {
      return Comparisons.any(context, this, (rows, word) -> Literals.contain(rows, list, word));
    }
    if (others instanceof Items items) {
      return items.items().stream()
          .map(item -> compare(context, relation, item))
          .reduce(Mask.NONE, Mask::or);
    }
    if (!Singles.isAtMostOne(others)) {
      return Comparisons.general(context, relation, onRows(context), others);
    }
    Atom other = Singles.anyOne(context, others).here();
    Comparisons.requireSameType(source, other);
    Operator<Texts> text = Atoms.text(source).whole(context);
    String literal = Atoms.text(other).literal();
    Operator<long[]> holds =
        literal != null
            ? Strings.test(
                name(relation + " " + literal.length() + " " + literal),
                text,
                hasPart(relation, Slice.of(literal)))
            : RowFunctions.test(
                name(relation.name()),
                List.of(text, Atoms.text(other).whole(context)),
                row -> hasPart(relation, row.bytes(1)).test(row.bytes(0)));
    return other.present().and(Mask.of(holds));
  }

  private Predicate<Slice> hasPart(Relation relation, Slice value) {
    List<Needle> words =
        relation == Relation.EQUAL && value.length() > 0 ? List.of(new Needle(value)) : List.of();
    return WordTest.of(
        words,
        text ->
            (words.isEmpty() || words.getFirst().test(text))
                && findPart(
                    text, new Slice(), (_, part) -> relation.holds(Utf8.compare(part, value))));
  }

  private String name(String use) {
    return "tokenize " + use + " by " + separator;
  }

  private int count(Slice text) {
    return text.length() == 0 ? 0 : separator.searcher().count(text) + 1;
  }

  /** Narrows the text to the part with an index, or to nothing. */
  private void select(Slice text, int wanted) {
    Slice part = new Slice();
    if (!findPart(text, part, (index, _) -> index == wanted)) {
      part.clear();
    }
    text.set(part.bytes(), part.start(), part.end());
  }

  /** A test of a part, given how many come before it. */
  private interface PartTest {
    boolean passes(int index, Slice part);
  }

  /** Points {@code part} at the first one that passes, if any does. */
  private boolean findPart(Slice text, Slice part, PartTest test) {
    Searcher searcher = separator.searcher();
    boolean more = text.length() > 0;
    for (int index = 0, start = text.start(); more; index++, start = searcher.matchEnd()) {
      more = searcher.find(text, start);
      if (test.passes(
          index, part.set(text.bytes(), start, more ? searcher.matchStart() : text.end()))) {
        return true;
      }
    }
    return false;
  }
}
