package io.spinecut.query.compile;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.spinecut.query.compile.Atom.Textual;
import io.spinecut.query.kernel.Relation;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.operator.RowFunctions;
import io.spinecut.tree.Slice;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * What {@code tokenize} gives: the parts of each row's string. They have no rows of their own, so
 * they can be counted, compared and taken by position, but not visited one by one.
 */
record Words(Textual source, Pattern separator) implements Value {
  private static final Pattern SPACE = Pattern.compile(" ");

  static Value tokenize(Context context, List<Value> arguments) {
    List<Text> texts =
        arguments.stream().map(value -> Atoms.text(Sequences.single(context, value))).toList();
    return texts.size() == 1
        ? new Words(Textual.of(StringFunctions.normalized(context, texts.getFirst())), SPACE)
        : new Words(
            Textual.of(texts.getFirst()), Regexes.separator(texts.subList(1, texts.size())));
  }

  static Refusal refuse() {
    return Refusal.unsupported(
        "the parts that tokenize gives can't be listed or grouped one by one. Count them, compare"
            + " them, as in tokenize(.) = 'word', or take one, as in tokenize(., '/')[2]");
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
        RowFunctions.number(
            name("count"),
            (text.isConstant() ? Mask.ALL : context.candidates()).operator(),
            List.of(text.whole(context)),
            row -> BigDecimal.valueOf(split(row.text(0)).size())));
  }

  /** The part at a range's one position. */
  Atom at(Context context, PositionRange position) {
    Text text = Atoms.text(source);
    var part =
        RowFunctions.text(
            name((position.fromEnd() ? "last " : "first ") + position.low()),
            List.of(text.whole(context)),
            row -> {
              List<String> parts = split(row.text(0));
              return parts.size() < position.low()
                  ? ""
                  : (position.fromEnd() ? parts.reversed() : parts).get(position.low() - 1);
            });
    return new Textual(
        new Text.Column(part, Mask.NONE, text.column().growth(), null),
        count(context).compare(Relation.GREATER_OR_EQUAL, Amounts.of(position.low())),
        false);
  }

  /** The rows where some part compares so with one of a list of single values. */
  Mask compare(Context context, Relation relation, Value others) {
    if (others instanceof Items items) {
      return items.items().stream()
          .map(item -> compare(context, relation, item))
          .reduce(Mask.NONE, Mask::or);
    }
    if (!Sequences.isAtMostOne(others)) {
      throw Refusal.unsupported(
          "the parts that tokenize gives compare with one value or a list: take one with [1]");
    }
    Atom other = Sequences.anyOne(context, others).here();
    Comparisons.requireSameType(source, other);
    var holds =
        RowFunctions.test(
            name(relation.name()),
            List.of(Atoms.text(source).whole(context), Atoms.text(other).whole(context)),
            row -> {
              String text = row.text(0);
              if (relation == Relation.EQUAL && !text.contains(row.text(1))) {
                return false;
              }
              Slice value = Slice.of(row.text(1));
              return split(text).stream()
                  .anyMatch(part -> relation.holds(Utf8.compare(Slice.of(part), value)));
            });
    return other.present().and(Mask.of(holds));
  }

  private String name(String use) {
    return "tokenize " + use + " by " + Regexes.identify(separator);
  }

  private List<String> split(String text) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (Matcher match = separator.matcher(text); match.find(); start = match.end()) {
      parts.add(text.substring(start, match.start()));
    }
    if (!text.isEmpty()) {
      parts.add(text.substring(start));
    }
    return parts;
  }
}
