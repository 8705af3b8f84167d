package io.spinecut.tree.census;

import io.spinecut.tree.CsvColumns;
import io.spinecut.tree.Description;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Label;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Profile;
import io.spinecut.tree.StringForms;
import io.spinecut.tree.UnquotedStrings;
import io.spinecut.tree.bits.Bloom;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts nodes by kind and name, in bounded space. The first names seen are listed, and the rest
 * share one tally for each kind, which then answers for every name that isn't completely listed.
 * Some room is kept for fields, so that thousands of keys don't crowd out one that few records
 * have.
 */
public final class Census implements Profile {
  private static final int MAX_NAMES = 1024;
  private static final int MAX_NAMES_WITH_FIELDS = MAX_NAMES + 128;
  private static final int MAX_NAME_LENGTH = 128;
  private static final int HASH_BITS = 20;
  private static final int HEAP_PER_NAME = 640;
  private static final int HEAP_PER_COLUMN = 128;

  private final Map<Key, Tally> listed = new LinkedHashMap<>();
  private final Map<NodeKind, Tally> unlisted = new EnumMap<>(NodeKind.class);

  /** The hashes of the unlisted names, or null once some have come from another census. */
  private @Nullable BitSet hidden = new BitSet();

  private CsvColumns columns = CsvColumns.NONE;

  private record Key(NodeKind kind, String name) {
    int hash() {
      return (int) (Bloom.hash(name.hashCode()) >>> -HASH_BITS);
    }
  }

  /** The tally that counts this label, which is marked as seen. */
  public Tally tally(Label label, boolean isField) {
    Tally tally = tally(new Key(label.kind(), label.name()), isField);
    tally.types |= 1 << label.type().ordinal();
    return tally;
  }

  public CsvColumns columns() {
    return columns;
  }

  /** A census that shares this one's tallies, which must not change any more. */
  public Census with(CsvColumns others) {
    Census same = new Census();
    same.listed.putAll(listed);
    same.unlisted.putAll(unlisted);
    same.hidden = hidden;
    same.columns = others;
    return same;
  }

  @Override
  public UnquotedStrings unquoted(LabelTest test) {
    return columns.isEmpty() ? UnquotedStrings.NONE : UnquotedStrings.of(columns.unquoted(test));
  }

  public void merge(Census other) {
    columns = columns.plus(other.columns);
    if (!other.unlisted.isEmpty()) {
      listed.forEach((key, tally) -> tally.incomplete |= other.mayHide(key));
    }
    other.listed.forEach((key, tally) -> tally(key, !tally.hasChildRows).merge(tally));
    hidden = other.unlisted.isEmpty() ? hidden : null;
    other.unlisted.forEach((kind, tally) -> unlistedTally(kind).merge(tally));
  }

  /**
   * Takes from another census how the same nodes may now be stored. That one may also count nodes
   * that have been deleted since, so it gives no name, type or range.
   */
  public void allowForStorageOf(Census other) {
    other.listed.forEach((key, theirs) -> {
      if (key.kind() == NodeKind.TEXT || !key.kind().isNode()) {
        // Whether these have rows of their own depends on the storage alone.
        tally(key, true).types |= theirs.types;
      }
      if (listed.get(key) instanceof Tally own) {
        own.allowForStorageOf(theirs);
      }
      if (mayBeUnlisted(key) && unlisted.get(key.kind()) instanceof Tally others) {
        others.allowForStorageOf(theirs);
      }
    });
    other.unlisted.forEach((kind, theirs) -> {
      listed.forEach((key, own) -> {
        if (key.kind() == kind && other.mayBeUnlisted(key)) {
          own.allowForStorageOf(theirs);
        }
      });
      if (unlisted.containsKey(kind) || kind == NodeKind.TEXT || !kind.isNode()) {
        unlistedTally(kind).types |= theirs.types;
        unlistedTally(kind).allowForStorageOf(theirs);
      }
    });
  }

  private boolean mayBeUnlisted(Key key) {
    return !(listed.get(key) instanceof Tally named) || named.incomplete;
  }

  /** Takes out some of its nodes. A name that is left with others keeps its flags and its range. */
  public void subtract(Census part) {
    part.listed.forEach((key, less) -> {
      Tally tally = counting(key);
      tally.subtract(less);
      if (tally.count == 0 && !tally.incomplete) {
        listed.remove(key);
      }
    });
    part.unlisted.forEach((kind, less) -> unlistedTally(kind).subtract(less));
  }

  /** One that has counted nothing, and lists the same names, and texts. */
  public Census withoutNodes() {
    Census empty = new Census();
    listed.keySet().forEach(key -> empty.listed.put(key, new Tally()));
    empty.listed.put(new Key(NodeKind.TEXT, ""), new Tally());
    return empty;
  }

  /** As {@link #tally}, but it lists no further name. */
  public Tally tallyAsListed(Label label) {
    Tally tally = counting(new Key(label.kind(), label.name()));
    tally.types |= 1 << label.type().ordinal();
    return tally;
  }

  /**
   * Whether {@link #replace} would leave a name a type, places or an end of its range that it may
   * lack.
   */
  public boolean needsMoreThan(Census lost, Census gained) {
    return listed.entrySet().stream()
        .anyMatch(it -> it.getValue().needsMoreThan(lost.of(it.getKey()), gained.of(it.getKey())));
  }

  /**
   * Puts some nodes in the place of others. Both were counted from {@link #withoutNodes}, and the
   * flags of the gained ones have been merged already.
   *
   * @param isAll whether the lost ones are all that it had
   */
  public void replace(Census lost, Census gained, boolean isAll) {
    gained.unlisted.forEach((kind, more) -> unlistedTally(kind).add(more));
    lost.unlisted.forEach((kind, less) -> unlistedTally(kind).subtract(less));
    for (Key key : List.copyOf(listed.keySet())) {
      Tally tally = counting(key);
      long count = tally.count - lost.of(key).count + gained.of(key).count;
      tally.replace(lost.of(key), gained.of(key), isAll);
      if (count <= 0) {
        listed.remove(key);
      }
      if (count <= 0 && tally.incomplete) {
        // Others of its name may be left, and have been counted among the unlisted.
        Tally others = unlistedTally(key.kind());
        others.merge(tally);
        others.count = Math.max(0, others.count + count);
        hidden = null;
      }
    }
  }

  private Tally of(Key key) {
    return Objects.requireNonNullElseGet(listed.get(key), Tally::new);
  }

  /** Changes how many nodes have a label. */
  public void recount(Label label, int change) {
    counting(new Key(label.kind(), label.name())).count += change;
  }

  /** Changes how many of them have this value, unless it is null. */
  public void recountValue(Label label, @Nullable String value, int change) {
    if (value != null) {
      Tally tally = counting(new Key(label.kind(), label.name()));
      tally.values = Math.max(0, tally.values + change);
      BigDecimal number = Numeral.parse(value);
      tally.numbers = Math.max(0, tally.numbers + (number == null ? 0 : change));
      if (change > 0) {
        tally.include(number);
      }
    }
  }

  /** Replaces a listed name's range by that of some numbers. */
  public void setRange(NodeKind kind, String name, List<BigDecimal> numbers) {
    Objects.requireNonNull(listed.get(new Key(kind, name))).setRange(numbers);
  }

  /** Forgets its counts, and so can be merged into a census that has its nodes already. */
  public Census uncounted() {
    listed.values().forEach(tally -> tally.subtract(tally));
    unlisted.values().forEach(tally -> tally.subtract(tally));
    return this;
  }

  private Tally counting(Key key) {
    return Objects.requireNonNullElseGet(listed.get(key), () -> unlistedTally(key.kind()));
  }

  public long count(NodeKind kind) {
    long count = unlisted.containsKey(kind) ? unlistedTally(kind).count : 0;
    for (Map.Entry<Key, Tally> entry : listed.entrySet()) {
      count += entry.getKey().kind() == kind ? entry.getValue().count : 0;
    }
    return count;
  }

  @Override
  public boolean mayOccur(LabelTest test) {
    return any(test, tally -> true);
  }

  @Override
  public boolean mayHaveChildRows(LabelTest test) {
    return any(test, tally -> tally.hasChildRows);
  }

  @Override
  public boolean mayBeNonNumeric(LabelTest test) {
    return any(test, tally -> tally.hasChildRows || tally.hasOtherText);
  }

  @Override
  public boolean mayHaveType(LabelTest test, JsonType type) {
    return any(test, tally -> (tally.types >> type.ordinal() & 1) != 0);
  }

  @Override
  public StringForms stringForms(LabelTest test) {
    if (!test.kinds().equals(Set.of(NodeKind.ELEMENT))) {
      // Other nodes have the strings of their elements.
      return stringForms(LabelTest.of(NodeKind.ELEMENT));
    }
    if (test.name() == null) {
      Stream<Tally> passing =
          listed.entrySet().stream()
              .filter(it -> it.getValue().hasStrings() && passes(test, it.getKey(), it.getValue()))
              .map(Map.Entry::getValue);
      return Stream.concat(passing, Stream.ofNullable(unlisted.get(NodeKind.ELEMENT)))
          .map(tally -> tally.forms)
          .reduce(StringForms.NONE, StringForms::or);
    }
    Tally named = listed.get(new Key(NodeKind.ELEMENT, test.name()));
    Tally others = named == null || named.incomplete ? unlisted.get(NodeKind.ELEMENT) : null;
    return (named == null ? StringForms.NONE : named.forms)
        .or(others == null ? StringForms.NONE : others.forms);
  }

  @Override
  public int places(LabelTest test) {
    int[] most = {0};
    while (any(test, tally -> tally.places > most[0])) {
      most[0]++;
    }
    return most[0];
  }

  public Description describe(List<Description.DepthBand> depths) {
    List<Description.Name> names = new ArrayList<>();
    listed.forEach((key, tally) -> {
      if (key.kind().isNode()) {
        names.add(
            new Description.Name(
                key.kind(),
                key.name(),
                typesAsRead(key, tally),
                !tally.incomplete,
                tally.count,
                tally.values,
                tally.numbers,
                normalize(tally.minimum()),
                normalize(tally.maximum())));
      }
    });
    names.sort(
        Comparator.comparingLong(Description.Name::count)
            .reversed()
            .thenComparing(Description.Name::kind)
            .thenComparing(Description.Name::name));
    long others = unlisted.values().stream().mapToLong(tally -> tally.count).sum();
    return new Description(Collections.unmodifiableList(names), others, depths);
  }

  /** About what it takes on the heap: some objects for each name, and all its text and digits. */
  public long heapBytes() {
    var stored = new ByteWriter();
    write(stored);
    writeAllForms(stored);
    columns().write(stored);
    return (long) HEAP_PER_NAME * listed.size()
        + (long) HEAP_PER_COLUMN * columns().byName().size()
        + 2L * stored.size()
        + (hidden == null ? 0 : hidden.size() / Byte.SIZE);
  }

  public void write(ByteWriter out) {
    out.writeVarint(listed.size());
    listed.forEach((key, tally) -> {
      out.writeVarint(key.kind().ordinal());
      out.writeString(key.name());
      tally.write(out);
    });
    out.writeVarint(unlisted.size());
    unlisted.forEach((kind, tally) -> {
      out.writeVarint(kind.ordinal());
      tally.write(out);
    });
  }

  public static Census read(ByteReader in) {
    NodeKind[] kinds = NodeKind.values();
    Census census = new Census();
    for (int left = in.readCount(); left > 0; left--) {
      census.listed.put(new Key(kinds[in.readCount()], in.readString()), Tally.read(in));
    }
    for (int left = in.readCount(); left > 0; left--) {
      census.unlisted.put(kinds[in.readCount()], Tally.read(in));
      census.hidden = null;
    }
    return census;
  }

  /**
   * Writes what is known of the strings. It comes after all else in a message, where an earlier
   * release doesn't look, and where it is missing they may have any form.
   */
  public void writeForms(ByteWriter out) {
    if (withStrings().anyMatch(tally -> !tally.forms.equals(StringForms.ANY))) {
      writeAllForms(out);
    }
  }

  /** The same even if they say nothing, for a message that goes on. */
  public void writeAllForms(ByteWriter out) {
    withStrings().forEach(tally -> tally.forms.write(out));
  }

  /** Reads that, unless the message has no more than so many bytes left. */
  public void readForms(ByteReader in, int bytesAfter) {
    if (in.array().length - in.position() > bytesAfter) {
      withStrings().forEach(tally -> tally.forms = StringForms.read(in));
    }
  }

  private Stream<Tally> withStrings() {
    return Stream.concat(listed.values().stream(), unlisted.values().stream())
        .filter(Tally::hasStrings);
  }

  private Tally tally(Key key, boolean isField) {
    Tally tally = listed.get(key);
    if (tally != null) {
      return tally;
    }
    int most = isField ? MAX_NAMES_WITH_FIELDS : MAX_NAMES;
    if (!key.name().isEmpty() && (listed.size() >= most || key.name().length() > MAX_NAME_LENGTH)) {
      if (hidden != null) {
        hidden.set(key.hash());
      }
      return unlistedTally(key.kind());
    }
    tally = new Tally();
    tally.incomplete = mayHide(key);
    listed.put(key, tally);
    return tally;
  }

  private Tally unlistedTally(NodeKind kind) {
    return unlisted.computeIfAbsent(kind, _ -> new Tally());
  }

  /** Whether a name isn't listed here, and so may be among the unlisted. */
  private boolean mayHide(Key key) {
    return unlisted.containsKey(key.kind())
        && !listed.containsKey(key)
        && (hidden == null || hidden.get(key.hash()));
  }

  private boolean any(LabelTest test, Predicate<Tally> fact) {
    String name = test.name();
    for (NodeKind kind : test.kinds()) {
      Tally named = name == null ? null : listed.get(new Key(kind, name));
      if (name != null
          && named != null
          && fact.test(named)
          && passes(test, new Key(kind, name), named)) {
        return true;
      }
      Tally others = unlisted.get(kind);
      if (others != null && (named == null || named.incomplete) && fact.test(others)) {
        return true;
      }
    }
    return name == null
        && listed.entrySet().stream()
            .anyMatch(entry ->
                fact.test(entry.getValue()) && passes(test, entry.getKey(), entry.getValue()));
  }

  private static boolean passes(LabelTest test, Key key, Tally tally) {
    return types(tally).stream()
        .anyMatch(type -> test.matches(new Label(key.kind(), key.name(), type)));
  }

  private static Set<JsonType> types(Tally tally) {
    Set<JsonType> types = EnumSet.allOf(JsonType.class);
    types.removeIf(type -> (tally.types >> type.ordinal() & 1) == 0);
    return Collections.unmodifiableSet(types);
  }

  private Set<JsonType> typesAsRead(Key key, Tally tally) {
    Set<JsonType> types = EnumSet.noneOf(JsonType.class);
    types.addAll(types(tally));
    if (columns.isUnquoted(key.name())
        && types.removeAll(Set.of(JsonType.NUMBER, JsonType.BOOLEAN))) {
      types.add(JsonType.STRING);
    }
    return Collections.unmodifiableSet(types);
  }

  /** One spelling for each number, so that a description doesn't depend on the cut. */
  private static @Nullable BigDecimal normalize(@Nullable BigDecimal number) {
    if (number == null) {
      return null;
    }
    BigDecimal stripped = number.stripTrailingZeros();
    return stripped.setScale(Math.max(stripped.scale(), 0));
  }
}
