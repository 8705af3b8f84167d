package io.spinecut.query.operator.scan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.ChosenTexts;
import io.spinecut.query.column.Narrow;
import io.spinecut.query.column.NumberMath;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.column.Texts;
import io.spinecut.query.column.Transfer;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.FieldMembers;
import io.spinecut.query.operator.item.NumberCells;
import io.spinecut.query.operator.item.NumberCombiner;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scan.ByPosition.Entry;
import io.spinecut.query.operator.scan.ByPosition.Union;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.physical.Parts;
import io.spinecut.query.physical.Support;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A row for each pair of a row and one of its partners, which lie near it. The pairs are parts of
 * the row, so none leaves its tile.
 */
public final class LocalPairs {
  /** For a number of each partner, and to list the partners. */
  public static final Union<BigDecimal> NUMBERS = new Union<>(NumberCombiner.MAX);

  public static final Union<byte[]> STRINGS = new Union<>(AsBytes.BYTES);

  private static final byte[] EMPTY = {};

  /**
   * A value of the partners.
   *
   * @param own on each partner's row
   * @param carried on each row, those of all its partners. It is made from {@code own}
   */
  public record OfPartners<V>(
      Union<V> union, Operator<Cells<V>> own, Operator<Cells<ByPosition<V>>> carried) {}

  private final Parts<Datum> parts;

  public LocalPairs(Operator<Cells<ByPosition<BigDecimal>>> partners) {
    parts =
        new Parts<>(
            "pairs", List.of(partners), frame -> new Families(frame, frame.get(partners)).split());
  }

  public Parts<Datum> parts() {
    return parts;
  }

  /** Each node's own value, to be totalled by a {@link Union}. */
  public static <V> Operator<Cells<ByPosition<V>>> positioned(Operator<Cells<V>> values) {
    return Operator.local(
        "with position",
        List.of(),
        List.of(values, Nodes.POSITION),
        Support.within(0),
        frame -> {
          Cells<V> cells = frame.get(values);
          Narrow positions = (Narrow) frame.get(Nodes.POSITION);
          return new Cells<>(
              cells.valid(),
              row -> new Entry<>(positions.unscaled(row), cells.values().apply(row)),
              new FieldMembers(frame, List.of()));
        });
  }

  /** The inverse: each node's own among the values that it has been handed. */
  public static <V> Operator<Cells<V>> own(Union<V> union, Operator<Cells<ByPosition<V>>> handed) {
    return Operator.local(
        "at position",
        List.of(union),
        List.of(handed, Nodes.POSITION),
        Support.within(0),
        frame -> {
          Cells<ByPosition<V>> cells = frame.get(handed);
          return Cells.compute(
              frame.scratch(),
              frame.scratch().and(cells.valid(), frame.real()),
              row -> find(union.entries(cells.values().apply(row)), Nodes.positionOf(frame, row)));
        });
  }

  private static <V> @Nullable V find(List<Entry<V>> entries, long position) {
    for (int low = 0, high = entries.size() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      Entry<V> entry = entries.get(middle);
      if (entry.position() == position) {
        return entry.value();
      }
      low = entry.position() < position ? middle + 1 : low;
      high = entry.position() < position ? high : middle - 1;
    }
    return null;
  }

  /** Gives each pair its partner's value. */
  public <V> Operator<Cells<V>> ofPartner(OfPartners<V> input) {
    return onPairs(
        "partner's",
        input.carried,
        (frame, families) -> {
          List<@Nullable V> values = families.bySlot(input);
          int[] slots = families.slots();
          return new Cells<>(
              families.having(frame, values), pair -> requireNonNull(values.get(slots[pair])));
        });
  }

  /** The same, with no object for each pair. */
  public Operator<Numbers> numbersOfPartner(OfPartners<BigDecimal> input) {
    return onPairs(
        "partner's number",
        input.carried,
        (frame, families) -> {
          if (!(families.nearFrame(input) instanceof Frame near)) {
            return numbersOfFarPartner(frame, families, input);
          }
          Numbers own = NumberCells.numbersOf(near.scratch(), near.get(input.own));
          Numbers moved = families.fromNearPartners(frame).of(own);
          return families.hasFarPartners()
              ? NumberMath.choose(moved.valid(), moved, numbersOfFarPartner(frame, families, input))
              : moved;
        });
  }

  private static Numbers numbersOfFarPartner(
      Frame frame, Families families, OfPartners<BigDecimal> input) {
    List<@Nullable BigDecimal> values = families.byFarSlot(input);
    int[] slots = families.slots();
    Scratch scratch = frame.scratch();
    long[] valid = families.having(frame, values);
    Numbers gathered =
        NumberMath.gather(Numbers.none(scratch), values, valid, pair -> ~slots[pair]);
    return gathered != null
        ? gathered
        : NumberMath.compute(scratch, valid, pair -> values.get(slots[pair]));
  }

  /** The same for the {@linkplain AsBytes#bytes bytes} of some strings, with "" for none. */
  public Operator<Texts> textsOfPartner(Operator<Texts> texts, OfPartners<byte[]> bytes) {
    return onPairs(
        "partner's string",
        bytes.carried,
        (frame, families) -> {
          List<byte @Nullable []> values = families.byFarSlot(bytes);
          int[] slots = families.slots();
          Texts far =
              Texts.computed(
                  frame.scratch(), pair -> requireNonNullElse(values.get(slots[pair]), EMPTY));
          return families.nearFrame(bytes) instanceof Frame near
              ? moved(near, texts, bytes.own, families.fromNearPartners(frame), frame, far)
              : far;
        });
  }

  /** Gives each pair the string of the row that it is a part of, where that has the bytes. */
  public Operator<Texts> textsOfStart(Operator<Texts> texts, Operator<Cells<byte[]>> bytes) {
    return onPairs(
        "owner's string",
        bytes,
        (frame, _) -> {
          Parts.Split<Datum> split = frame.get(parts);
          Frame owners = split.owners();
          Scratch scratch = frame.scratch();
          Transfer down =
              Transfer.byRow(
                  owners.scratch(), owners.real(), scratch, frame.real(), split::ownerByPart);
          return moved(owners, texts, bytes, down, frame, Texts.constant(scratch, EMPTY));
        });
  }

  /** The strings of the sources that have the bytes, and on the other pairs some others. */
  private static Texts moved(
      Frame sources,
      Operator<Texts> texts,
      Operator<Cells<byte[]>> bytes,
      Transfer transfer,
      Frame pairs,
      Texts others) {
    long[] targets = transfer.targetsOf(sources.get(bytes).valid());
    return pairs.scratch().isEmpty(targets)
        ? others
        : new ChosenTexts(pairs.scratch(), targets, transfer.of(sources.get(texts)), others);
  }

  private <C> Operator<C> onPairs(
      String name, Operator<?> input, BiFunction<Frame, Families, C> body) {
    return Operator.local(
        name,
        List.of(),
        List.of(parts, input),
        frame -> body.apply(frame, (Families) frame.get(parts).values()));
  }

  /** The inverse: gives each row the values of its pairs, by their partners' positions. */
  public <V> Operator<Cells<ByPosition<V>>> byPartner(Operator<Cells<V>> input) {
    return Operator.of(
        Operator.Scope.DOCUMENT,
        "pairs by partner",
        List.of(),
        List.of(parts, input),
        frame -> {
          Parts.Split<Datum> split = frame.get(parts);
          var families = (Families) split.values();
          Cells<V> cells = frame.rowsOf(parts).get(input);
          return Cells.compute(
              frame.scratch(),
              frame.real(),
              row -> {
                List<Entry<V>> entries = new ArrayList<>();
                for (int pair = split.start(row); pair < split.start(row + 1); pair++) {
                  if (cells.get(pair) instanceof V value) {
                    entries.add(new Entry<>(families.positionOf(pair), value));
                  }
                }
                return entries.isEmpty() ? null : new ByPosition.Sorted<>(entries);
              });
        });
  }
}
