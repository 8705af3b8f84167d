package io.spinecut.query.operator.order;

import io.spinecut.query.column.Cells;
import io.spinecut.query.column.Numbers;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.item.Combiner;
import io.spinecut.query.operator.item.Datum;
import io.spinecut.query.operator.item.FieldMembers;
import io.spinecut.query.operator.scan.Carrying;
import io.spinecut.query.physical.Field;
import io.spinecut.query.physical.Operator;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of values in no order, with the limits of an {@link ItemSet}. Rows have it as a
 * trie. One that came in a message stays packed until a row needs it, and that of a window stays
 * {@link Unmerged}.
 */
public final class ValueSet {
  private static final int MAX_SHARED_CHARACTERS = ItemSet.MAX_CHARACTERS / ItemSet.MAX_ITEMS;

  /** A set that went past the limits, and has let go of its values. */
  private static final ValueSet TOO_LARGE = new ValueSet(0, null, null);

  /**
   * Two sets that are known to fit together. Merging them would copy about as many values as a
   * window has, for each row, where a look-up in both takes a few steps.
   */
  private static final class Unmerged {
    final ValueSet left;
    final ValueSet right;
    final int characters;

    /** The words of its {@linkplain ValueTrie#signature signature}. */
    final long first;

    final long second;
    final long third;
    final long fourth;

    Unmerged(ValueSet left, ValueSet right, int characters) {
      this.left = left;
      this.right = right;
      this.characters = characters;
      first = left.signature(0) | right.signature(0);
      second = left.signature(1) | right.signature(1);
      third = left.signature(2) | right.signature(2);
      fourth = left.signature(3) | right.signature(3);
    }

    long signature(int word) {
      return word < 2 ? word == 0 ? first : second : word == 2 ? third : fourth;
    }

    boolean mayMeet(ValueTrie other) {
      long shared = first & other.signature(0) | second & other.signature(1);
      return (shared | third & other.signature(2) | fourth & other.signature(3)) != 0;
    }
  }

  /** Of an unmerged set, no less than the true size. */
  private final int size;

  private final @Nullable Unmerged unmerged;
  private final @Nullable PackedValues packed;

  /** Threads that race to unpack it make equal tries, whose fields are final. */
  private @Nullable ValueTrie trie;

  /** The last large set that added nothing to this one. Along a spine it comes again and again. */
  private @Nullable ValueTrie knownSubset;

  private ValueSet(int size, @Nullable PackedValues packed, @Nullable ValueTrie trie) {
    this.size = size;
    this.packed = packed;
    this.trie = trie;
    this.unmerged = null;
  }

  private ValueSet(int size, Unmerged unmerged) {
    this.size = size;
    this.packed = null;
    this.unmerged = unmerged;
  }

  public int mostCharacters() {
    return unmerged != null ? unmerged.characters : trie().characters();
  }

  private long signature(int word) {
    return unmerged != null ? unmerged.signature(word) : trie().signature(word);
  }

  private static ValueSet of(ValueTrie trie) {
    return fits(trie.size(), trie.characters()) ? new ValueSet(trie.size(), null, trie) : TOO_LARGE;
  }

  private static ValueSet of(PackedValues packed) {
    return fits(packed.size(), packed.characters())
        ? new ValueSet(packed.size(), packed, null)
        : TOO_LARGE;
  }

  private static ValueSet of(Datum value) {
    Heap.expect(value.footprint());
    return fits(1, value.characters()) ? of(new ValueTrie(value)) : TOO_LARGE;
  }

  static boolean fits(int size, long characters) {
    return size <= ItemSet.MAX_ITEMS && characters <= ItemSet.MAX_CHARACTERS;
  }

  /** It isn't too large. */
  ValueTrie trie() {
    ValueTrie known = trie;
    if (known == null) {
      known = unmerged != null ? merged(unmerged) : Objects.requireNonNull(packed).unpack();
      trie = known;
    }
    return known;
  }

  private static ValueTrie merged(Unmerged sets) {
    ValueTrie left = sets.left.trie();
    ValueTrie right = sets.right.trie();
    Heap.expect((long) Union.BYTES_PER_ADDITION * Math.min(left.size(), right.size()));
    return left.union(right);
  }

  /** 0 if it is too large. */
  public int size() {
    return unmerged != null ? trie().size() : size;
  }

  public boolean tooLarge() {
    return size == 0;
  }

  /** Whether it is known to have no more values than this, which takes no merging. */
  boolean hasAtMost(int values) {
    return !tooLarge() && size <= values;
  }

  /** Whether so many sets like it would fit together. It isn't too large. */
  boolean fitsTimes(int sets) {
    return fits(size * sets, (long) mostCharacters() * sets);
  }

  /** The valid rows whose set is past the limits. */
  public static Operator<long[]> areTooLarge(Operator<Cells<ValueSet>> sets) {
    return Carrying.test(
        "too many",
        sets,
        ValueSet::tooLarge,
        (scratch, cells, rows) ->
            cells.members() instanceof FieldMembers own
                    && own.areShort(rows, ItemSet.MAX_CHARACTERS)
                ? scratch.none()
                : SlidingSet.tooLarge(scratch, cells, rows));
  }

  /** Each valid row's {@link #size}. */
  public static Operator<Numbers> sizes(Operator<Cells<ValueSet>> sets) {
    return Carrying.counts("size", sets, ValueSet::size, SlidingSet::sizes);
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
    return Carrying.test(
        "meet",
        List.of(),
        left,
        right,
        ValueSet::meets,
        (scratch, one, other, rows) ->
            one.values() instanceof Sliding
                ? SlidingSet.meeting(scratch, one, other, rows)
                : SlidingSet.meeting(scratch, other, one, rows));
  }

  public boolean meets(ValueSet other) {
    if (tooLarge() || other.tooLarge()) {
      return false;
    }
    return size > other.size ? meets(other.trie()) : other.meets(trie());
  }

  private boolean meets(ValueTrie other) {
    if (unmerged == null || trie != null) {
      return trie().meets(other);
    }
    return unmerged.mayMeet(other) && (unmerged.left.meets(other) || unmerged.right.meets(other));
  }

  /** It doesn't matter in how many ways a path reaches a node. */
  public enum Union implements Combiner<ValueSet> {
    UNION;

    /** About what a set has to copy to take one more value. */
    private static final int BYTES_PER_ADDITION = 400;

    private static final int LARGE = 32;

    @Override
    public boolean grows() {
      return true;
    }

    @Override
    public long growth(ValueSet set) {
      return set.tooLarge() ? 0 : Datum.OVERHEAD_BYTES * (set.size - 1);
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // It only saves work.
    public ValueSet combine(ValueSet left, ValueSet right) {
      if (left.tooLarge() || right.tooLarge()) {
        return TOO_LARGE;
      }
      if (left.size() < right.size()) {
        return combine(right, left);
      }
      if (left.packed != null && right.packed != null) {
        PackedValues both = left.packed.union(right.packed);
        return both.size() == left.size ? left : of(both);
      }
      if (left.knownSubset == right.trie()) {
        return left;
      }
      ValueTrie both = left.trie().union(right.trie());
      if (both.size() == left.size()) {
        if (right.size() >= LARGE) {
          left.knownSubset = right.trie();
        }
        return left;
      }
      Heap.expect((long) BYTES_PER_ADDITION * (both.size() - left.size()));
      return of(both);
    }

    @Override
    public ValueSet combineLazily(ValueSet left, ValueSet right) {
      if (left.tooLarge() || right.tooLarge()) {
        return TOO_LARGE;
      }
      int size = left.size + right.size;
      int characters = left.mostCharacters() + right.mostCharacters();
      if (!fits(size, characters)) {
        return combine(left, right);
      }
      return new ValueSet(size, new Unmerged(left, right, characters));
    }

    @Override
    public ValueSet detach(ValueSet set) {
      return set.unmerged != null ? of(set.trie()) : set;
    }

    @Override
    public @Nullable ValueSet total(Scratch scratch, Cells<ValueSet> cells, long[] rows) {
      ValueSet total = null;
      List<ValueTrie> leaves = new ArrayList<>();
      int characters = 0;
      for (int row = scratch.next(rows, 0); row >= 0; row = scratch.next(rows, row + 1)) {
        ValueSet set = cells.values().apply(row);
        if (set.size == 1) {
          leaves.add(set.trie());
          characters += set.trie().characters();
        } else {
          total = merge(total, set);
        }
        if (!fits(leaves.size(), characters)) {
          total = withLeaves(total, leaves);
          leaves.clear();
          characters = 0;
        }
        if (total != null && total.tooLarge()) {
          return total;
        }
      }
      return withLeaves(total, leaves);
    }

    private @Nullable ValueSet withLeaves(@Nullable ValueSet set, List<ValueTrie> leaves) {
      return leaves.isEmpty() ? set : merge(set, of(ValueTrie.ofLeaves(leaves)));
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
      out.writeBoolean(set.tooLarge());
      if (!set.tooLarge()) {
        (set.packed != null ? set.packed : PackedValues.of(set.trie())).write(out);
      }
    }

    @Override
    public ValueSet read(DataInput in) throws IOException {
      return in.readBoolean() ? TOO_LARGE : of(PackedValues.read(in));
    }
  }
}
