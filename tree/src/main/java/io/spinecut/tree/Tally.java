package io.spinecut.tree;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** What a {@link Census} knows of the nodes of one kind and name, or of a kind's unlisted nodes. */
final class Tally {
  /** A bit for each {@link JsonType} seen. */
  int types;

  long count;
  long values;
  long numbers;
  boolean hasChildRows;

  /** Whether a value is neither blank nor a number. */
  boolean hasOtherText;

  /** Whether some nodes of this name may have been counted among the unlisted. */
  boolean incomplete;

  @Nullable BigDecimal minimum;
  @Nullable BigDecimal maximum;

  void include(@Nullable BigDecimal number) {
    if (number != null) {
      minimum = minimum == null ? number : minimum.min(number);
      maximum = maximum == null ? number : maximum.max(number);
    }
  }

  void merge(Tally other) {
    types |= other.types;
    count += other.count;
    values += other.values;
    numbers += other.numbers;
    hasChildRows |= other.hasChildRows;
    hasOtherText |= other.hasOtherText;
    incomplete |= other.incomplete;
    include(other.minimum);
    include(other.maximum);
  }

  void write(ByteWriter out) {
    out.writeVarint(types);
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
    tally.types = in.readCount();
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
