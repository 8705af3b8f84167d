package io.spinecut.query.lower.value;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.TextChange;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Carried;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.PositionRange;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.operator.scalar.RowFunctions;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scan.AsBytes;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.operator.text.SortedWords;
import io.spinecut.query.operator.text.WordParts;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.regex.Flags;
import io.spinecut.query.regex.Regex;
import io.spinecut.tree.Needle;
import io.spinecut.tree.Slice;
import io.spinecut.tree.WordTest;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What {@code tokenize} gives: the parts of each row's string. They get no rows just to be counted,
 * compared or taken by position.
 *
 * @param toText leads to the row that has the string, if rows may share it. The work is then done
 *     there, and only its result is carried
 */
public record Words(Route toText, Textual string, Regex separator) implements Value {
  /** The longest list that is searched for item by item. Parts are looked up in a longer one. */
  private static final int MAX_SEARCHES = 100;

  private static final Regex LINE_END = new Regex("\\n", Flags.of(""));

  public Words(Textual string, Regex separator) {
    this(Route.SELF, string, separator);
  }

  /**
   * What a function makes of an argument, on the row that has it if other rows may lead there too.
   */
  public static Value of(
      Context context, Atom argument, BiFunction<Context, Atom, Words> splitter) {
    return argument instanceof Atom.Remote(Nodes node, Atom there, Atom otherwise)
            && !node.isConstant()
            && !context.focus().leadsBack(node.route())
            && Atoms.text(otherwise).isEmptyLiteral()
        ? of(context.enter(node), there, splitter).via(node.route())
        : splitter.apply(context, argument);
  }

  /** The string, on the rows in hand. */
  Textual source() {
    return isShared() ? string.via(toText) : string;
  }

  public boolean isShared() {
    return !toText.links().isEmpty();
  }

  private Atom atText(Context context, BiFunction<Words, Context, Atom> use) {
    return use.apply(new Words(string, separator), context.enter(new Nodes(toText, null)))
        .via(toText);
  }

  /** Each part as a pure function changes it, to one line that isn't empty. */
  Words changed(Context context, String name, Function<Slice, String> change) {
    TextChange lines =
        text -> {
          StringJoiner all = new StringJoiner("\n");
          var _ =
              WordParts.find(
                  separator,
                  text,
                  new Slice(),
                  (_, part) -> {
                    all.add(change.apply(part));
                    return false;
                  });
          Slice joined = Slice.of(all.toString());
          text.set(joined.bytes(), joined.start(), joined.end());
        };
    var whole = Atoms.text(string).whole(rowsOfText(context));
    return new Words(toText, Textual.of(Text.of(Strings.map(name(name), whole, lines))), LINE_END);
  }

  /** The context of the rows that have the string. */
  Context rowsOfText(Context context) {
    return isShared() ? context.enter(new Nodes(toText, null)) : context;
  }

  /** The same parts on rows of their own, for what has to go through them. */
  public Value onRows(Context context) {
    if (!context.isInDocument() && isConstant()) {
      Nodes root = new Nodes(context.compilation().root(), null);
      return new Each(root, onRows(context.enter(root)));
    }
    var text = Atoms.text(source()).whole(context);
    PartRows rows =
        PartRows.ofParts(context, WordParts.of(context.wanted().operator(), text, separator));
    Text word = string.text().derived(WordParts.texts(rows.parts()));
    return new Parted(
        rows,
        Mask.ALL,
        new Textual(word, Mask.of(Carrying.valid(rows.values())), false).from(Origins.WORD));
  }

  @Override
  public Value where(Mask rows) {
    return isShared() ? via(Route.SELF.keep(rows)) : new Words(string.where(rows), separator);
  }

  @Override
  public boolean isConstant() {
    return !isShared() && string.isConstant();
  }

  @Override
  public Value via(Route route) {
    Route whole = route.then(toText);
    return whole.moves().isEmpty() || whole.absolute() != null || string.isConstant()
        ? new Words(string.via(whole), separator)
        : new Words(whole, string, separator);
  }

  Amounts count(Context context) {
    if (isShared()) {
      return ((Atom.Numeric) atText(context, (words, rows) -> Atom.Numeric.of(words.count(rows))))
          .amounts()
          .orZero();
    }
    Text text = Atoms.text(source());
    return Amounts.everywhere(
        Strings.count(
            name("count"),
            context.candidates(text.isConstant()).operator(),
            text.whole(context),
            this::count));
  }

  /** The part at a range's one position. */
  Atom at(Context context, PositionRange position) {
    if (isShared()) {
      return atText(context, (words, rows) -> words.at(rows, position));
    }
    Text text = Atoms.text(source());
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
    return new Textual(text.derived(part), present, false).from(Origins.WORD);
  }

  /** On the parts of the rows that have these words, the word at a position that each gives. */
  Atom at(Context owners, Context parts, Amounts position) {
    Text text = Atoms.text(source());
    var found =
        WordParts.at(
            Objects.requireNonNull(parts.focus().parts()).parts(),
            owners.wanted().operator(),
            text.whole(owners),
            separator,
            position.operator());
    return new Textual(text.derived(found.texts()), Mask.of(found.present()), false)
        .from(Origins.WORD);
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
    Comparisons.requireSameType(string, other);
    if (isShared() && other.isConstant()) {
      return ((Atom.Truth)
              atText(context, (words, rows) -> Atom.Truth.of(words.search(rows, relation, other))))
          .value();
    }
    if (isShared()) {
      return compareShared(context, relation, other);
    }
    if (isConstant() && string.text().constant() == null && !other.isConstant()) {
      return Comparisons.general(context, relation, onRows(context.detach()), other);
    }
    return search(context, relation, other);
  }

  /** Only a short string goes to each row that shares it. */
  private Mask compareShared(Context context, Relation relation, Atom other) {
    Context there = rowsOfText(context);
    if (toText.hasJoin() && !there.isInDocument()) {
      return search(context, relation, other);
    }
    Operator<Texts> text = Atoms.text(string).whole(there);
    Mask isLong = there.candidates(false).and(Mask.of(SortedWords.isWorthSorting(text)));
    Mask ofShort =
        new Words(toText, string.where(isLong.not()), separator).search(context, relation, other);
    if (toText.hasJoin()) {
      return ofShort.or(compareAcrossJoin(context, there.where(isLong), relation, other));
    }
    var sorted =
        toText.backward(
            new Carried<>(AsBytes.STRINGS), SortedWords.of(isLong.operator(), text, separator));
    var values = AsBytes.bytes(other.present().operator(), Atoms.text(other).whole(context));
    return ofShort.or(Mask.of(SortedWords.compare(sorted, relation, values)));
  }

  /**
   * Each pair would get a copy even of sorted parts. So it looks its value up, or gets the
   * extremes.
   */
  private Mask compareAcrossJoin(Context context, Context texts, Relation relation, Atom other) {
    Parted words = (Parted) new Words(string, separator).onRows(texts);
    if (relation != Relation.EQUAL) {
      return Stream.of(false, true)
          .filter(greatest -> relation.holds(greatest ? 1 : -1))
          .map(greatest ->
              Comparisons.atoms(
                  context, relation, ItemSets.extreme(texts, words, greatest).via(toText), other))
          .reduce(Mask.NONE, Mask::or);
    }
    Atom owner = SortKey.DOCUMENT_ORDER.value();
    KeyedRows parts =
        new KeyedRows(
            words.enter(texts),
            List.of(),
            List.of(owner.via(words.rows().toOwner()), (Atom) words.body()),
            null);
    Mask asking = other.present().and(toText.backward(Gathers.ANY, texts.wanted()));
    return new KeyedRows(context.where(asking), List.of(), List.of(owner.via(toText), other), null)
        .meeting(parts);
  }

  private Mask search(Context context, Relation relation, Atom other) {
    Operator<Texts> text = Atoms.text(source()).whole(context);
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
                && WordParts.find(
                    separator,
                    text,
                    new Slice(),
                    (_, part) -> relation.holds(Utf8.compare(part, value))));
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
    if (!WordParts.find(separator, text, part, (index, _) -> index == wanted)) {
      part.clear();
    }
    text.set(part.bytes(), part.start(), part.end());
  }
}
