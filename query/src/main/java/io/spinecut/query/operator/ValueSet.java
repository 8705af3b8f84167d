package io.spinecut.query.operator;

import io.spinecut.query.column.Cells;
import io.spinecut.query.memory.Heap;
import io.spinecut.query.plan.Field;
import io.spinecut.query.plan.Operator;
import io.spinecut.query.plan.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of values in no order, with the limits of an {@link ItemSet}. It is a hash trie
 * whose leaves are sets of one value, so a look-up takes about three steps at any size. A union
 * shares the structure of its operands, and skips what they share with each other.
 */
public final class ValueSet {
  private static final int DIGIT_BITS = 5;
  private static final int DIGITS_PER_HASH = Long.SIZE / DIGIT_BITS;

  /** Random, so that no document can choose its collisions. */
  private static final long SEED = ThreadLocalRandom.current().nextLong();

  private static final int MAX_SHARED_CHARACTERS = ItemSet.MAX_CHARACTERS / ItemSet.MAX_ITEMS;
  private static final ValueSet[] NO_BRANCHES = {};

  /** A set that went past the limits, and has let go of its values. */
  private static final ValueSet TOO_LARGE = new ValueSet(0, NO_BRANCHES, 0, 0);

  private final @Nullable Datum value;

  /** A leaf's hash. For any other node, a bit for each digit that has a branch. */
  private final long bits;

  private final ValueSet[] branches;
  private final int size;
  private final int characters;

  private ValueSet(Datum value) {
    this.value = value;
    this.bits = hash(value, 0);
    this.branches = NO_BRANCHES;
    this.size = 1;
    this.characters = (int) value.characters();
  }

  private ValueSet(long digits, ValueSet[] branches, int size, int characters) {
    this.value = null;
    this.bits = digits;
    this.branches = branches;
    this.size = size;
    this.characters = characters;
  }

  private static ValueSet of(Datum value) {
    Heap.expect(value.footprint());
    return value.characters() > ItemSet.MAX_CHARACTERS ? TOO_LARGE : new ValueSet(value);
  }

  /** 0 if it is too large. */
  public int size() {
    return size;
  }

  public boolean tooLarge() {
    return size == 0;
  }

  /** On each row of the mask, the set of the field's value. */
  public static Operator<Cells<ValueSet>> singletons(Operator<long[]> mask, Field field) {
    // Tiles share their leaves, or each tile's summary would be about as large as the tile.
    Map<Datum, ValueSet> shared = new ConcurrentHashMap<>();
    return Carrying.fromFields(
        "item",
        "unordered",
        mask,
        List.of(field),
        item -> {
          Datum value = item.getFirst();
          ValueSet leaf = shared.get(value);
          if (leaf == null) {
            leaf = of(value);
            if (shared.size() < ItemSet.MAX_ITEMS && value.characters() <= MAX_SHARED_CHARACTERS) {
              shared.put(value, leaf);
            }
          }
          return leaf;
        });
  }

  /** The rows on which two sets have a value in common. */
  public static Operator<long[]> meet(
      Operator<Cells<ValueSet>> left, Operator<Cells<ValueSet>> right) {
    return Carrying.test("meet", List.of(), left, right, (one, other) -> one.meets(other, 0));
  }

  private boolean meets(ValueSet other, int level) {
    if (value != null || other.value != null) {
      return value != null ? other.contains(this, level) : contains(other, level);
    }
    for (long shared = bits & other.bits; shared != 0; shared &= shared - 1) {
      long digit = Long.lowestOneBit(shared);
      if (branch(digit).meets(other.branch(digit), level + 1)) {
        return true;
      }
    }
    return false;
  }

  @SuppressWarnings("ReferenceEquality") // It only saves work.
  private boolean contains(ValueSet leaf, int ownLevel) {
    ValueSet node = this;
    for (int level = ownLevel; node.value == null; level++) {
      long digit = leaf.digits(level);
      if ((node.bits & digit) == 0) {
        return false;
      }
      node = node.branch(digit);
    }
    return node == leaf || (node.bits == leaf.bits && node.value.equals(leaf.value));
  }

  @SuppressWarnings("ReferenceEquality") // It only saves work.
  private static ValueSet union(ValueSet left, ValueSet right, int level) {
    if (left.size < right.size) {
      return union(right, left, level);
    }
    if (left == right || (right.value != null && left.contains(right, level))) {
      return left;
    }
    long inLeft = left.digits(level);
    long inRight = right.digits(level);
    ValueSet[] branches = new ValueSet[Long.bitCount(inLeft | inRight)];
    int size = left.size;
    int characters = left.characters;
    int copied = 0;
    int filled = 0;
    for (long rest = inRight; rest != 0; rest &= rest - 1) {
      long digit = Long.lowestOneBit(rest);
      int before = Long.bitCount(inLeft & (digit - 1));
      filled = left.copyBranches(copied, before, branches, filled);
      copied = before;
      ValueSet branch = right.branch(digit);
      if ((inLeft & digit) != 0) {
        ValueSet own = left.branch(digit);
        branch = union(own, branch, level + 1);
        size -= own.size;
        characters -= own.characters;
        copied++;
      }
      size += branch.size;
      characters += branch.characters;
      branches[filled++] = branch;
    }
    if (size == left.size) {
      return left;
    }
    left.copyBranches(copied, Long.bitCount(inLeft), branches, filled);
    return new ValueSet(inLeft | inRight, branches, size, characters);
  }

  /** A leaf acts as a node whose one branch is itself. Returns the place after the copies. */
  private int copyBranches(int from, int to, ValueSet[] into, int at) {
    if (from < to && value != null) {
      into[at] = this;
    } else if (from < to) {
      System.arraycopy(branches, from, into, at, to - from);
    }
    return at + to - from;
  }

  private ValueSet branch(long digit) {
    return value != null ? this : branches[Long.bitCount(bits & (digit - 1))];
  }

  /** A value has digits without end, so two that differ part at some level. */
  private long digits(int level) {
    if (value == null) {
      return bits;
    }
    long hash = level < DIGITS_PER_HASH ? bits >>> DIGIT_BITS * level : hash(value, level);
    return 1L << (hash & (1 << DIGIT_BITS) - 1);
  }

  private static long hash(Datum value, int round) {
    String text = value.text();
    long hash = mix(SEED + round) + (value instanceof Datum.Plain it ? it.type().ordinal() : -1);
    for (int at = 0; at < text.length(); at++) {
      hash = mix(hash) + text.charAt(at);
    }
    return mix(mix(hash));
  }

  private static long mix(long bits) {
    long odd = 0x9E3779B97F4A7C15L;
    return Math.multiplyHigh(bits, odd) ^ (bits * odd);
  }

  private void writeValues(DataOutput out) throws IOException {
    if (value != null) {
      Datum.writeAll(List.of(value), out);
    }
    for (ValueSet branch : branches) {
      branch.writeValues(out);
    }
  }

  /** It doesn't matter in how many ways a path reaches a node. */
  public enum Union implements Combiner<ValueSet> {
    UNION;

    /** About what a set has to copy to take one more value. */
    private static final int BYTES_PER_ADDITION = 400;

    @Override
    public ValueSet combine(ValueSet left, ValueSet right) {
      if (left.tooLarge() || right.tooLarge()) {
        return TOO_LARGE;
      }
      ValueSet both = union(left, right, 0);
      int added = both.size - Math.max(left.size, right.size);
      if (added > 0) {
        Heap.expect((long) BYTES_PER_ADDITION * added);
      }
      return both.size <= ItemSet.MAX_ITEMS && both.characters <= ItemSet.MAX_CHARACTERS
          ? both
          : TOO_LARGE;
    }

    @Override
    public boolean isIdempotent() {
      return true;
    }

    @Override
    public String title() {
      return "set";
    }

    @Override
    public void write(ValueSet set, DataOutput out) throws IOException {
      Wire.writeLong(out, set.size);
      set.writeValues(out);
    }

    @Override
    public ValueSet read(DataInput in) throws IOException {
      return Datum.readAll(Wire.readInt(in), in).stream()
          .map(ValueSet::of)
          .reduce(this::combine)
          .orElse(TOO_LARGE);
    }
  }
}
