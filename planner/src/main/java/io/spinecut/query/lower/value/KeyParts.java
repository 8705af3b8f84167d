package io.spinecut.query.lower.value;

import io.spinecut.query.kernel.Relation;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.operator.sink.SmallSide;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.IntStream;

/**
 * One side of one equality, as a part of the key for each type. The census knows a name's types
 * only for the whole document, so most of several cases seldom occur. The plan {@linkplain
 * Compilation#speculates speculates} that no row is in two that do.
 */
final class KeyParts {
  private final Context rows;
  private final List<Value> cases;
  private final List<Mask> live;
  private final SequencedMap<Class<?>, Atom> byType = new LinkedHashMap<>();
  private Mask present = Mask.NONE;

  KeyParts(Context rows, List<Value> cases, List<Mask> live) {
    this.rows = rows;
    this.cases = cases;
    this.live = live;
    Map<Class<?>, Mask> liveByType = new HashMap<>();
    for (int at = 0; at < cases.size(); at++) {
      Context some = rows.where(live.get(at));
      Equijoin.requireOne(some, cases.get(at));
      Atom atom = Singles.anyOne(rows, cases.get(at)).here();
      var _ = Fields.key(some, atom);
      Mask own = live.get(at).and(KeyedRows.comparable(atom));
      // Two cases of one type would share a part, in which their values must not meet.
      Mask clash = own.and(present.or(liveByType.getOrDefault(typeOf(at), Mask.NONE)));
      rows.compilation()
          .check(
              rows.wanted().and(clash),
              ItemSets.OVERFLOW,
              "this key has values of several types: use number() or string()");
      rows.compilation()
          .check(rows.wanted().and(clash), SetPlan.MIXED_KEY, "a key has several types");
      liveByType.merge(typeOf(at), live.get(at), Mask::or);
      byType.merge(typeOf(at), cases.size() == 1 ? atom : atom.where(own), Atoms::orElse);
      present = present.or(own);
    }
  }

  private Class<?> typeOf(int at) {
    return ItemTypes.sample(cases.get(at)).getClass();
  }

  /** For each case, a constant that holds if both sides have a value in it. */
  static List<Mask> liveCases(Context left, List<Value> own, Context right, List<Value> others) {
    return own.size() == 1
        ? List.of(Mask.ALL)
        : IntStream.range(0, own.size())
            .mapToObj(at -> occurs(left, own.get(at)).and(occurs(right, others.get(at))))
            .toList();
  }

  private static Mask occurs(Context rows, Value values) {
    return rows.wanted().and(Sequences.exists(rows, values)).any();
  }

  /** Those of some rows that have a value for each equality. */
  static KeyedRows keyed(
      Context rows, List<SortKey> order, List<KeyParts> equalities, List<Atom> owner) {
    List<Atom> atoms = new ArrayList<>();
    Mask present = Mask.ALL;
    for (KeyParts parts : equalities) {
      atoms.addAll(parts.byType.isEmpty() ? List.of(Atoms.ABSENT) : parts.byType.values());
      present = present.and(parts.present);
    }
    atoms.addAll(owner);
    return new KeyedRows(rows.where(present), order, List.copyOf(atoms), null);
  }

  /** The rows whose value is the empty string, if only one case has strings. */
  Mask empty() {
    int[] strings =
        IntStream.range(0, cases.size()).filter(at -> typeOf(at) == Atom.Textual.class).toArray();
    if (strings.length != 1) {
      return Mask.NONE;
    }
    return live.get(strings[0])
        .and(
            Comparisons.any(
                rows.liveOnly(Mask.NONE),
                cases.get(strings[0]),
                (inner, atom) ->
                    atom.here() instanceof Atom.Textual own
                        ? own.present()
                            .and(Comparisons.texts(inner, Relation.EQUAL, own.text(), Text.of("")))
                        : Mask.NONE));
  }

  /** All rows that may match the other side, given that this is the first equality. */
  Mask mayOccur(SmallSide other) {
    Mask any = Mask.NONE;
    for (int at = 0; at < cases.size(); at++) {
      Mask own =
          typeOf(at) != typeOf(0)
              ? Mask.ALL
              : Comparisons.any(
                  rows.liveOnly(Mask.NONE),
                  cases.get(at),
                  (inner, atom) ->
                      atom.present().and(Mask.of(other.mayOccur(Fields.key(inner, atom)))));
      any = any.or(live.get(at).and(own));
    }
    return any;
  }
}
