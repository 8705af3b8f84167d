package io.spinecut.query.lower.value;

import io.spinecut.query.lower.path.Amounts;
import io.spinecut.query.lower.path.Mask;
import io.spinecut.query.lower.value.Atom.Textual;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.order.ItemSet;
import io.spinecut.query.operator.scan.AsBytes;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringKind;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes JSON timestamps of one instant one value, for equalities and keys alike. A key shows the
 * least of its spellings, which doesn't depend on the order in which they are met.
 */
public final class InstantKeys {
  private InstantKeys() {}

  /** False if the census shows that no instant is spelled in two ways. */
  public static boolean areNeeded(Value atoms) {
    return StringChecks.forms(atoms).mayMixLayouts();
  }

  /** Turns a timestamp into a text that all spellings of its instant share. Other texts stay. */
  static void normalize(Slice text) {
    if (!ClockOrder.isTimestamp(text) || StringKind.formToEquate(text) == StringKind.MAYBE_SPAN) {
      return;
    }
    int form = StringKind.formOf(text);
    ClockOrder.shorten(text);
    if (StringKind.zoneOf(form) != 0 || StringKind.isSpaced(form)) {
      Slice instant = Slice.of(inUtc(text.toString().replace(' ', 'T'), form));
      text.set(instant.bytes(), instant.start(), instant.end());
    }
  }

  private static String inUtc(String clock, int form) {
    int zone = StringKind.zoneOf(form);
    if (zone == 0) {
      return clock;
    }
    try {
      return StringKind.hasUnknownOffset(form)
          ? inOwnZone(clock, zone)
          : LocalDateTime.parse(clock.substring(0, ClockOrder.MINUTE_END)).minusMinutes(zone)
              + clock.substring(ClockOrder.MINUTE_END);
    } catch (DateTimeException _) {
      return inOwnZone(clock, zone);
    }
  }

  private static String inOwnZone(String clock, int zone) {
    return clock + " in zone " + zone;
  }

  /** The same for a key, which keeps a time without a zone apart from all that have one. */
  private static void toKey(Slice text) {
    if (ClockOrder.isTimestamp(text) && StringKind.formToEquate(text) == StringKind.WITHOUT_ZONE) {
      normalize(text);
      Slice local = Slice.of(text + " in no zone");
      text.set(local.bytes(), local.start(), local.end());
    } else {
      normalize(text);
    }
  }

  private static Textual key(Textual value) {
    return ClockOrder.withStrings(value, "instant as a key", InstantKeys::toKey);
  }

  /** For an equality. */
  static Textual of(Textual value) {
    return ClockOrder.withStrings(value, "instant", InstantKeys::normalize);
  }

  /** For a use that tells some atoms apart, and shows none. */
  static Value toCount(Context context, Value atoms) {
    return areNeeded(atoms) ? Sequences.convertUntyped(context, atoms, (_, it) -> key(it)) : atoms;
  }

  /**
   * The keys of some rows, with one spelling for all rows whose keys are equal. It takes a pass.
   */
  public static List<Atom> spelledAlike(Context rows, List<Atom> keys) {
    if (keys.stream().noneMatch(InstantKeys::mayVary)) {
      return keys;
    }
    List<Atom> instants =
        keys.stream()
            .map(it -> mayVary(it) && it.here() instanceof Textual text ? key(text) : it)
            .toList();
    return keys.stream()
        .map(it ->
            mayVary(it) && it.here() instanceof Textual text ? least(rows, instants, text) : it)
        .toList();
  }

  /** One of the wanted rows for each owner and value. The value is the last key. */
  static Mask isFirst(Context rows, List<Atom> keys) {
    if (!(mayVary(keys.getLast()) && keys.getLast() instanceof Textual value)) {
      List<SortKey> order = Origins.othersFirst(keys.getLast());
      return order.isEmpty()
          ? Ordinal.isFirst(rows, keys)
          : Ordinal.of(rows, keys, order, false).equalTo(Amounts.ONE);
    }
    List<Atom> instants = new ArrayList<>(keys);
    instants.set(keys.size() - 1, key(value));
    return Ordinal.of(rows, instants, List.of(SortKey.ascending(value)), false)
        .equalTo(Amounts.ONE);
  }

  /** A row's own values without the spellings that no key shows, if each has one owner. */
  static Value shownAmong(Context context, Value atoms) {
    if (!(atoms instanceof Value.Each each
        && Singles.isAtMostOne(each.body())
        && context.focus().leadsBack(each.over().route()))) {
      return atoms;
    }
    return Sequences.convertUntyped(
        context,
        atoms,
        (rows, value) ->
            value.where(
                isFirst(
                    rows.where(value.present()),
                    OuterSequence.keyed(context, rows, value).atoms())));
  }

  private static boolean mayVary(Atom key) {
    return areNeeded(key) && !key.isConstant();
  }

  private static Textual least(Context rows, List<Atom> instants, Textual key) {
    Mask times = TimeEquality.timestamps(rows, key).present();
    Context timed = rows.where(times);
    if (timed.wanted().isNone()) {
      return key;
    }
    var wanted = timed.wanted().operator();
    var spelling = key.text().column().operator();
    var least =
        GroupMembers.byKey(timed, instants, AsBytes.BYTES, AsBytes.bytes(wanted, spelling))
            .at(wanted, GroupMembers.fields(timed, instants), null);
    return new Textual(
        Text.choose(times, key.text().derived(AsBytes.texts(least)), key.text()),
        key.present(),
        true,
        key.types());
  }

  /** Leaves the least spelling of each instant, in sets that are ordered by their first values. */
  public static ItemSets onceEach(ItemSets sets, boolean descending) {
    return new ItemSets(
        sets.union(),
        Carrying.map(
            "each instant once " + descending, sets.cells(), set -> onceEach(set, descending)));
  }

  private static ItemSet onceEach(ItemSet set, boolean descending) {
    Set<String> seen = new HashSet<>();
    ItemSet kept = set;
    for (List<Datum> item : descending ? List.copyOf(set.items()).reversed() : set.items()) {
      Slice text = Slice.of(item.getFirst().text());
      if (ClockOrder.isTimestamp(text)) {
        toKey(text);
        kept = seen.add(text.toString()) ? kept : kept.without(item);
      }
    }
    return kept;
  }
}
