package io.spinecut.query.group;

import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.PlainNumerals;
import io.spinecut.query.kernel.Utf8;
import io.spinecut.query.model.Answer;
import io.spinecut.query.plan.Wire;
import io.spinecut.tree.Numeral;
import io.spinecut.tree.Slice;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct values of one key in the order first seen. Equal values have equal bytes, so
 * 1.50 and 1.5 are one value.
 */
public final class KeyValues {
  /** What a look-up gives for a value that isn't here. */
  public static final int ABSENT = -1;

  /** A number has at most this many bits, so that three fit a long. */
  static final int ID_BITS = 21;

  static final int ID_MASK = (1 << ID_BITS) - 1;

  /** A table's slots, key and offset for one entry, with the room that it grows into. */
  static final int ENTRY_BYTES = 48;

  private static final int MAX_COMPACT_DIGITS = 18;
  private static final int MAX_COMPACT_SCALE = 127;
  private static final long MAX_COMPACT = 999_999_999_999_999_999L;

  /** How a value is held. Values sort in this order, but for the two forms of number. */
  private enum Form {
    EMPTY(Answer.Type.EMPTY),
    NAN(Answer.Type.NUMBER),
    /** The scale, then the unscaled number with its sign in the lowest bit. */
    COMPACT_NUMBER(Answer.Type.NUMBER),
    PRINTED_NUMBER(Answer.Type.NUMBER),
    BOOLEAN(Answer.Type.BOOLEAN),
    STRING(Answer.Type.STRING);

    @SuppressWarnings("ImmutableEnumChecker")
    static final Form[] ALL = values();

    final Answer.Type type;

    Form(Answer.Type type) {
      this.type = type;
    }
  }

  private final ByteTable table = new ByteTable();

  /** Turns values into their numbers. For one thread, but several may look up at once. */
  public final class Numbering {
    private final boolean adds;
    private final byte[] compact = new byte[2 * Long.BYTES];

    private final Numeral numeral = new Numeral();

    private Numbering(boolean adds) {
      this.adds = adds;
    }

    public int ofEmpty() {
      return of(Form.EMPTY, compact, 0, 0);
    }

    public int ofNan() {
      return of(Form.NAN, Slice.of("NaN"));
    }

    public int ofBoolean(boolean value) {
      return of(Form.BOOLEAN, Slice.of(Boolean.toString(value)));
    }

    public int ofString(Slice text) {
      return of(Form.STRING, text);
    }

    /** The number that a text spells, or NaN. */
    public int ofNumeral(Slice text) {
      if (text.length() > MAX_COMPACT_DIGITS
          && PlainNumerals.precision(text) > MAX_COMPACT_DIGITS) {
        return of(Form.PRINTED_NUMBER, text);
      }
      if (numeral.scan(text.bytes(), text.start(), text.end()) == Numeral.Form.NARROW) {
        return ofNumber(numeral.unscaled(), numeral.scale());
      }
      return Numeral.parse(text) instanceof BigDecimal number ? ofNumber(number) : ofNan();
    }

    /** The scale is zero or more. */
    public int ofNumber(long unscaled, int scale) {
      long digits = unscaled;
      int places = scale;
      for (; places > 0 && digits % 10 == 0; places--) {
        digits /= 10;
      }
      if (places > MAX_COMPACT_SCALE || Math.abs(digits) > MAX_COMPACT) {
        return ofNumber(BigDecimal.valueOf(digits, places));
      }
      compact[0] = (byte) places;
      int length = 1;
      for (long rest = digits << 1 ^ digits >> 63; rest != 0; rest >>>= Byte.SIZE) {
        compact[length++] = (byte) rest;
      }
      return of(Form.COMPACT_NUMBER, compact, 0, length);
    }

    public int ofNumber(BigDecimal number) {
      BigDecimal stripped = number.stripTrailingZeros();
      BigDecimal plain = stripped.scale() < 0 ? stripped.setScale(0) : stripped;
      return plain.precision() <= MAX_COMPACT_DIGITS && plain.scale() <= MAX_COMPACT_SCALE
          ? ofNumber(plain.unscaledValue().longValueExact(), plain.scale())
          : of(Form.PRINTED_NUMBER, Slice.of(plain.toPlainString()));
    }

    private int of(Form form, Slice bytes) {
      return of(form, bytes.bytes(), bytes.start(), bytes.end());
    }

    private int of(Form form, byte[] bytes, int start, int end) {
      return adds ? add(form, bytes, start, end) : table.find(form.ordinal(), bytes, start, end);
    }
  }

  /** A numbering that adds the values it hasn't seen, or else one that calls them absent. */
  public Numbering numbering(boolean adds) {
    return new Numbering(adds);
  }

  private int add(Form form, byte[] bytes, int start, int end) {
    int known = table.size();
    long growth = growth(end - start);
    if (growth > 0 && table.find(form.ordinal(), bytes, start, end) == ABSENT) {
      Heap.expect(growth);
    }
    int id = table.intern(form.ordinal(), bytes, start, end);
    if (id == known) {
      GroupTable.checkSize(known + 1, table.totalBytes());
    }
    return id;
  }

  /** The arrays that the table would replace to take a new value of this length. */
  private long growth(int length) {
    boolean outgrown = table.totalBytes() + length > table.bytes().length;
    return (outgrown ? length + 3L * table.totalBytes() / 2 : 0)
        + (Integer.bitCount(size()) == 1 ? (long) ENTRY_BYTES * size() : 0);
  }

  int size() {
    return table.size();
  }

  /** What a value counts toward the limit on bytes. */
  int length(int id) {
    return table.end(id) - table.start(id);
  }

  /** NaN is a number. */
  public Answer.Type type(int id) {
    return form(id).type;
  }

  /** Points the slice at the value as it prints. */
  public void text(int id, Slice into) {
    if (form(id) == Form.COMPACT_NUMBER) {
      Slice printed = Slice.of(Numbers.print(compactNumber(id)));
      into.set(printed.bytes(), printed.start(), printed.end());
    } else {
      into.set(table.bytes(), table.start(id), table.end(id));
    }
  }

  /** Null unless the value is a number other than NaN. */
  public @Nullable BigDecimal number(int id) {
    return switch (form(id)) {
      case COMPACT_NUMBER -> compactNumber(id);
      case PRINTED_NUMBER -> new BigDecimal(bytes(id).toString());
      default -> null;
    };
  }

  private BigDecimal compactNumber(int id) {
    byte[] bytes = table.bytes();
    long rest = 0;
    for (int at = table.end(id) - 1; at > table.start(id); at--) {
      rest = rest << Byte.SIZE | (bytes[at] & 0xff);
    }
    return BigDecimal.valueOf(rest >>> 1 ^ -(rest & 1), bytes[table.start(id)]);
  }

  private Form form(int id) {
    return Form.ALL[table.tag(id)];
  }

  private Slice bytes(int id) {
    return new Slice().set(table.bytes(), table.start(id), table.end(id));
  }

  /**
   * The values' numbers in ascending order of value. They are sorted as longs by their first bits,
   * and only those that tie are compared in full.
   */
  int[] sorted() {
    Heap.expect((long) ENTRY_BYTES * size());
    int shared = sharedPrefix();
    long[] packed = new long[size()];
    Arrays.setAll(packed, id -> firstBits(id, shared));
    spreadNumbers(packed);
    Arrays.setAll(packed, id -> (formRank(id) << 39 | packed[id] >>> 25) << ID_BITS | id);
    int[] ids = sortedIds(packed);
    for (int from = 0, to = 1; from < ids.length; from = to++) {
      while (to < ids.length && packed[to] >>> ID_BITS == packed[from] >>> ID_BITS) {
        to++;
      }
      if (to - from > 1) {
        sortTies(ids, from, to);
      }
    }
    return ids;
  }

  /** Sorts longs that end in a number, and gives those numbers. */
  static int[] sortedIds(long[] packed) {
    Arrays.sort(packed);
    return Arrays.stream(packed).mapToInt(each -> (int) each & ID_MASK).toArray();
  }

  private void sortTies(int[] ids, int from, int to) {
    Slice[] texts = new Slice[to - from];
    Heap.expect((long) ENTRY_BYTES * texts.length);
    Arrays.setAll(texts, _ -> new Slice());
    for (int at = from; at < to; at++) {
      text(ids[at], texts[at - from]);
    }
    Comparator<Slice> byValue =
        type(ids[from]) == Answer.Type.NUMBER ? PlainNumerals::compare : Utf8::compare;
    int[] sorted =
        IntStream.range(0, texts.length)
            .boxed()
            .sorted(Comparator.comparing(at -> texts[at], byValue))
            .mapToInt(at -> ids[from + at])
            .toArray();
    System.arraycopy(sorted, 0, ids, from, sorted.length);
  }

  /** How many bytes all the strings start with. */
  private int sharedPrefix() {
    byte[] bytes = table.bytes();
    int start = -1;
    int length = 0;
    for (int id = 0; id < size(); id++) {
      if (form(id) == Form.STRING && start < 0) {
        start = table.start(id);
        length = table.end(id) - start;
      } else if (form(id) == Form.STRING) {
        int differs =
            Arrays.mismatch(bytes, start, start + length, bytes, table.start(id), table.end(id));
        length = differs < 0 ? length : differs;
      }
    }
    return length;
  }

  private boolean isNumber(int id) {
    return form(id) == Form.COMPACT_NUMBER || form(id) == Form.PRINTED_NUMBER;
  }

  private long formRank(int id) {
    return (isNumber(id) ? Form.COMPACT_NUMBER : form(id)).ordinal();
  }

  /** Drops the bits that all numbers start with, as IDs do, so that fewer tie on the next ones. */
  private void spreadNumbers(long[] bits) {
    long inAll = -1;
    long inAny = 0;
    for (int id = 0; id < bits.length; id++) {
      inAll &= isNumber(id) ? bits[id] : -1;
      inAny |= isNumber(id) ? bits[id] : 0;
    }
    int shared = Long.numberOfLeadingZeros(inAll ^ inAny);
    Arrays.setAll(bits, id -> isNumber(id) ? bits[id] << shared : bits[id]);
  }

  /** Bits that never fall as the value rises within its form, when read without a sign. */
  private long firstBits(int id, int sharedPrefix) {
    long bits = 0;
    if (isNumber(id)) {
      double nearest =
          form(id) == Form.COMPACT_NUMBER
              ? compactNumber(id).doubleValue()
              : Double.parseDouble(bytes(id).toString());
      long floating = Double.doubleToLongBits(nearest + 0.0);
      bits = floating ^ (floating >> 63 | Long.MIN_VALUE);
    } else {
      int start = table.start(id) + (form(id) == Form.STRING ? sharedPrefix : 0);
      for (int at = start; at < start + Long.BYTES; at++) {
        bits = bits << Byte.SIZE | (at < table.end(id) ? table.bytes()[at] & 0xff : 0);
      }
    }
    return bits;
  }

  void write(DataOutput out) throws IOException {
    Wire.writeLong(out, size());
    for (int id = 0; id < size(); id++) {
      Wire.writeLong(
          out, (long) (table.end(id) - table.start(id)) * Form.ALL.length + table.tag(id));
      out.write(table.bytes(), table.start(id), length(id));
    }
  }

  /** Adds the values of a table that was written, and gives their numbers here by those there. */
  int[] addAll(DataInput in) throws IOException {
    int count = Wire.readInt(in);
    Heap.expect((long) Integer.BYTES * count);
    int[] ids = new int[count];
    byte[] bytes = {};
    for (int id = 0; id < ids.length; id++) {
      int header = Wire.readInt(in);
      int length = header / Form.ALL.length;
      if (length + Long.BYTES > bytes.length) {
        bytes = Heap.bytes(length + 64);
      }
      in.readFully(bytes, 0, length);
      ids[id] = add(Form.ALL[header % Form.ALL.length], bytes, 0, length);
    }
    return ids;
  }
}
