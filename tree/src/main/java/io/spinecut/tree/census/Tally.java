package io.spinecut.tree.census;

import io.spinecut.tree.JsonType;
import io.spinecut.tree.StringForms;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Census} knows of the nodes of one kind and name, or of a kind's unlisted nodes. */
public final class Tally {
  /** The places are stored above so many bits of types. */
  private static final int TYPE_BITS = 7;

  private static final int MOST_PLACES = 127;

  /** A bit for each {@link JsonType} seen. */
  int types;

  /** The most that a number has after its point. Earlier releases left it 0. */
  int places;

  public long count;
  public long values;
  public long numbers;
  public boolean hasChildRows;

  /** Whether a value is neither blank nor a number. */
  public boolean hasOtherText;

  /** Of the values, if any is a JSON string. */
  public StringForms forms = StringForms.NONE;

  /** Whether some nodes of this name may have been counted among the unlisted. */
  boolean incomplete;

  private @Nullable BigDecimal minimum;
  private @Nullable BigDecimal maximum;

  /** The range of the latest numbers that had one scale, which the two above still leave out. */
  private long low = Long.MAX_VALUE;

  private long high = Long.MIN_VALUE;
  private int scale;

  public boolean hasStrings() {
    return (types >> JsonType.STRING.ordinal() & 1) != 0;
  }

  @Nullable BigDecimal minimum() {
    settle();
    return minimum;
  }

  @Nullable BigDecimal maximum() {
    settle();
    return maximum;
  }

  public void include(long unscaled, int itsScale) {
    if (itsScale != scale) {
      settle();
      scale = itsScale;
    }
    low = Math.min(low, unscaled);
    high = Math.max(high, unscaled);
  }

  /** Changes nothing in a tally that was merged or read, so threads may share one of those. */
  private void settle() {
    if (low <= high) {
      include(BigDecimal.valueOf(low, scale));
      include(BigDecimal.valueOf(high, scale));
      low = Long.MAX_VALUE;
      high = Long.MIN_VALUE;
    }
  }

  public void include(@Nullable BigDecimal number) {
    if (number != null) {
      places = Math.clamp(number.scale(), places, MOST_PLACES);
      minimum = minimum == null ? number : minimum.min(number);
      maximum = maximum == null ? number : maximum.max(number);
    }
  }

  void setRange(List<BigDecimal> numbers) {
    settle();
    minimum = null;
    maximum = null;
    numbers.forEach(this::include);
  }

  void merge(Tally other) {
    types |= other.types;
    count += other.count;
    values += other.values;
    numbers += other.numbers;
    hasChildRows |= other.hasChildRows;
    hasOtherText |= other.hasOtherText;
    incomplete |= other.incomplete;
    forms = forms.or(other.forms);
    include(other.minimum());
    include(other.maximum());
    places = Math.max(places, other.places);
  }

  void allowForStorageOf(Tally other) {
    hasChildRows |= other.hasChildRows;
    hasOtherText |= other.hasOtherText;
  }

  void subtract(Tally part) {
    count = Math.max(0, count - part.count);
    values = Math.max(0, values - part.values);
    numbers = Math.max(0, numbers - part.numbers);
  }

  /**
   * Whether the lost nodes had a type, places or an end of the range that only the rest can
   * confirm.
   */
  boolean needsMoreThan(Tally lost, Tally gained) {
    if (incomplete) {
      return false;
    }
    return (count > lost.count && (lost.types & ~gained.types) != 0)
        || (numbers > lost.numbers
            && ((reachesDown(lost) && !reachesDown(gained))
                || (reachesUp(lost) && !reachesUp(gained))
                || (lost.places >= places && gained.places < places)));
  }

  private boolean reachesDown(Tally part) {
    return part.minimum() instanceof BigDecimal its
        && minimum() instanceof BigDecimal own
        && its.compareTo(own) <= 0;
  }

  private boolean reachesUp(Tally part) {
    return part.maximum() instanceof BigDecimal its
        && maximum() instanceof BigDecimal own
        && its.compareTo(own) >= 0;
  }

  void replace(Tally lost, Tally gained, boolean isAll) {
    if (isAll || (!incomplete && count <= lost.count)) {
      types = 0;
    }
    if (isAll || (!incomplete && numbers <= lost.numbers)) {
      setRange(List.of());
      places = 0;
    }
    add(gained);
    subtract(lost);
  }

  /** As {@link #merge}, for nodes whose strings' forms are here already. */
  void add(Tally counted) {
    StringForms known = forms;
    merge(counted);
    forms = known;
  }

  void write(ByteWriter out) {
    settle();
    out.writeVarint(types | places << TYPE_BITS);
    out.writeVarint(count);
    out.writeVarint(values);
    out.writeVarint(numbers);
    out.writeBoolean(hasChildRows);
    out.writeBoolean(hasOtherText);
    out.writeBoolean(incomplete);
    out.writeString(minimum == null ? "" : minimum.toString());
    out.writeString(maximum == null ? "" : maximum.toString());
  }

  static Tally read(ByteReader in) {
    Tally tally = new Tally();
    int both = in.readCount();
    tally.types = both & ((1 << TYPE_BITS) - 1);
    tally.places = both >> TYPE_BITS;
    tally.forms = tally.hasStrings() ? StringForms.ANY : StringForms.NONE;
    tally.count = in.readVarint();
    tally.values = in.readVarint();
    tally.numbers = in.readVarint();
    tally.hasChildRows = in.readBoolean();
    tally.hasOtherText = in.readBoolean();
    tally.incomplete = in.readBoolean();
    tally.minimum = readNumber(in);
    tally.maximum = readNumber(in);
    return tally;
  }

  private static @Nullable BigDecimal readNumber(ByteReader in) {
    String text = in.readString();
    return text.isEmpty() ? null : new BigDecimal(text);
  }
}
