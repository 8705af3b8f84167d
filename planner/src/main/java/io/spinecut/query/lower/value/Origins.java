package io.spinecut.query.lower.value;

import io.spinecut.query.logical.Labels;
import io.spinecut.query.lower.path.Gathers;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.path.Route;
import io.spinecut.query.lower.value.Atom.Remote;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.tree.StringKind;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows on which a text has a rule of its own, for where it comes from.
 *
 * @param ofString where {@code string} gave it, so that it equals a JSON timestamp only as text
 * @param ofMatch where it is a match or group of {@code analyze-string}, and stands for a node
 * @param areWords whether {@code tokenize} gave it on all rows, so that it may be part of prose
 */
public record Origins(Mask ofString, Mask ofMatch, boolean areWords) {
  static final Origins NONE = new Origins(Mask.NONE, Mask.NONE, false);
  static final Origins MATCH = new Origins(Mask.NONE, Mask.ALL, false);
  static final Origins WORD = new Origins(Mask.NONE, Mask.NONE, true);

  /** What {@code string} gives. Without JSON timestamps, nothing could tell it from others. */
  public static Textual askingForText(Context context, Textual string) {
    return context
            .compilation()
            .profile()
            .stringForms(Labels.ELEMENTS.toTest())
            .mayHave(StringKind.TIMESTAMP)
        ? string.from(new Origins(Mask.ALL, Mask.NONE, false))
        : string;
  }

  /** Those of each place that a sequence's texts come from. */
  static Stream<Origins> of(Value items) {
    return switch (items) {
      case Textual text ->
          text.present().isNone() ? Stream.empty() : Stream.of(text.types().origins());
      case Remote(_, Atom there, Atom otherwise) -> Stream.concat(of(there), of(otherwise));
      case Words _ -> Stream.of(WORD);
      case Atom _, Value.Nodes _, Value.Row _ -> Stream.of(NONE);
      default -> items.sources().stream().flatMap(Origins::of);
    };
  }

  /** For texts that have left their rows: what holds for all of them. */
  static Origins gathered(Stream<Origins> some) {
    return some.map(it ->
            new Origins(Mask.of(it.ofString.isAll()), Mask.of(it.ofMatch.isAll()), it.areWords))
        .reduce((a, b) ->
            new Origins(
                a.ofString.and(b.ofString), a.ofMatch.and(b.ofMatch), a.areWords && b.areWords))
        .orElse(NONE);
  }

  Origins gathered() {
    return gathered(Stream.of(this));
  }

  static boolean areWords(Value strings) {
    return gathered(of(strings)).areWords;
  }

  /** Whether {@code string} may have given some texts and not others. */
  static boolean areMixed(Value atoms) {
    return of(atoms).anyMatch(it -> !it.ofString.isNone())
        && !of(atoms).allMatch(it -> it.ofString.isAll());
  }

  /** The texts that {@code string} gave, or the others. */
  static Value only(Context context, Value texts, boolean given) {
    return Sequences.convert(
        context,
        texts,
        _ -> true,
        (rows, leaf) ->
            leaf instanceof Atom atom
                ? Atoms.apply(
                    rows,
                    atom,
                    (_, text) -> {
                      Mask own = ((Textual) text).types().origins().ofString();
                      return text.where(given ? own : own.not());
                    })
                : leaf.where(Mask.of(!given)));
  }

  /** A key that stands for several texts asks for text unless another kind is among them. */
  static Textual ofKey(Textual key, Mask hasOthers) {
    return key.from(new Origins(hasOthers.not(), Mask.NONE, false));
  }

  /** An order of equal atoms, in which the first stands for them all. */
  static List<SortKey> othersFirst(Atom atom) {
    return atom instanceof Textual text && areMixed(text)
        ? List.of(SortKey.ascending(Atom.Truth.of(text.types().origins().ofString)))
        : List.of();
  }

  static boolean hasMatches(Value items) {
    return of(items).anyMatch(it -> !it.ofMatch.isNone());
  }

  /** The same items, with matches as their values. */
  static Value withoutMatches(Value items) {
    if (!hasMatches(items)) {
      return items;
    }
    return switch (items) {
      case Textual text ->
          text.from(new Origins(text.types().origins().ofString, Mask.NONE, false));
      case Remote(Value.Nodes node, Atom there, Atom otherwise) ->
          new Remote(node, (Atom) withoutMatches(there), (Atom) withoutMatches(otherwise));
      default -> items.withSources(items.sources().stream().map(Origins::withoutMatches).toList());
    };
  }

  static Origins choose(Mask condition, Origins chosen, Origins others) {
    return new Origins(
        choose(condition, chosen.ofString, others.ofString),
        choose(condition, chosen.ofMatch, others.ofMatch),
        chosen.areWords && others.areWords);
  }

  private static Mask choose(Mask condition, Mask chosen, Mask others) {
    return chosen.equals(others) ? chosen : condition.and(chosen).or(condition.not().and(others));
  }

  boolean isConstant() {
    return ofString.isConstant() && ofMatch.isConstant();
  }

  /** Those on the target of a route that has at most one. */
  Origins via(Route route) {
    return new Origins(via(route, ofString), via(route, ofMatch), areWords);
  }

  private static Mask via(Route route, Mask rows) {
    return rows.isConstant() ? rows : route.backward(Gathers.ANY, rows);
  }
}
