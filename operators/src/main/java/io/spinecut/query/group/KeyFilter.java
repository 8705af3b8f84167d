package io.spinecut.query.group;

import io.spinecut.query.model.Answer;
import io.spinecut.query.physical.Threshold;
import io.spinecut.query.rows.PackedLongs;
import io.spinecut.tree.Slice;
import io.spinecut.tree.StringSink;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Tells of most keys that one side of a join doesn't have them: a Bloom filter, with all of a key's
 * bits in one word. If the keys are long strings that their first bytes tell apart, as hashes are,
 * a second filter needs only those. It also knows enough of the keys to rule out tiles.
 */
public final class KeyFilter {

  /** A hash that is among so many recent ones is not listed again. */
  private static final int RECENT = 256;

  /** Repeats are estimated from one hash in so many. */
  private static final int SAMPLED = 64;

  private static final int START_BYTES = 2 * Long.BYTES;

  /** Keys that collide only pass, so they need no secret seed. */
  private static final long SEED = 0x9E3779B97F4A7C15L;

  private static final KeyHasher HASHER = new KeyHasher(SEED);

  /** Either is empty if it passes all. */
  private final long[] ofKeys;

  private final long[] ofStarts;
  private final FirstParts firsts;

  private KeyFilter(long[] ofKeys, long[] ofStarts, FirstParts firsts) {
    this.ofKeys = ofKeys;
    this.ofStarts = ofStarts;
    this.firsts = firsts;
  }

  public static KeyFilter passingAll() {
    return new KeyFilter(new long[0], new long[0], new FirstParts());
  }

  public boolean passesAll() {
    return ofKeys.length == 0;
  }

  /** Whether {@link #retainByStarts} can be used. */
  public boolean knowsStarts() {
    return ofStarts.length > 0;
  }

  /** Of a filter that doesn't pass all. */
  public FirstParts firsts() {
    return firsts;
  }

  /** Clears from a mask those of so many listed rows whose keys the side can't have. */
  public void retain(int width, int count, GroupTable.KeyReader keys, int[] rows, long[] mask) {
    long[] hashes = hashes(width, count, keys, (_, _) -> {});
    clearLacking(ofKeys, hashes, count, rows, 0, mask);
  }

  /** It overwrites the hashes, which are those of the listed rows from some place on. */
  private static void clearLacking(
      long[] filter, long[] hashes, int count, int[] rows, int from, long[] mask) {
    for (int at = 0; at < count; at++) {
      hashes[at] = lacks(filter, (int) hashes[at]);
    }
    for (int at = 0; at < count; at++) {
      int row = rows[from + at];
      mask[row >>> 6] &= ~(hashes[at] << row);
    }
  }

  /** Of the strings that are too short only the empty one is a key, and all get its hash. */
  private static void hashStarts(byte[] text, int[] starts, int[] lengths, int count, long[] into) {
    for (int at = 0; at < count; at++) {
      into[at] = lengths[at] < START_BYTES ? 0 : start(text, starts[at]);
    }
  }

  /** The same by the starts of their keys' first part, which the sink is to be given in order. */
  public StringSink retainByStarts(int[] rows, long[] mask) {
    return new StringSink() {
      private long[] hashes = {};
      private int next;

      @Override
      public void add(Slice text) {
        int row = rows[next++];
        mask[row >>> 6] &= ~(lacks(ofStarts, text.length() < START_BYTES ? 0 : start(text)) << row);
      }

      // A loop for each step lets the cache misses overlap.
      @Override
      public void addAll(byte[] text, int[] starts, int[] lengths, int count) {
        if (hashes.length < count) {
          hashes = new long[count];
        }
        hashStarts(text, starts, lengths, count, hashes);
        clearLacking(ofStarts, hashes, count, rows, next, mask);
        next += count;
      }

      @Override
      public int bytesRead() {
        return START_BYTES;
      }
    };
  }

  private static int start(Slice text) {
    return start(text.bytes(), text.start());
  }

  private static int start(byte[] text, int start) {
    long first = Bytes.getLong(text, start) * SEED;
    long both =
        (Bytes.getLong(text, start + Long.BYTES) + Long.rotateLeft(first, Integer.SIZE)) * SEED;
    return (int) ((both ^ both >>> Integer.SIZE) * SEED >>> Integer.SIZE);
  }

  static long[] hashes(
      int width, int count, GroupTable.KeyReader keys, BiConsumer<KeyList, int[]> firsts) {
    long[] hashes = new long[count];
    KeyList values = new KeyList();
    values.expect(count);
    for (int key = 0; key < width; key++) {
      values.clear();
      int[] places = keys.read(key, values);
      long[] ofValues = values.hashes(HASHER);
      for (int at = 0; at < count; at++) {
        hashes[at] = hashes[at] * SEED + ofValues[places[at]];
      }
      if (key == 0) {
        firsts.accept(values, places);
      }
    }
    return hashes;
  }

  /** 1 if the filter can't have a hash, and otherwise 0. */
  private static long lacks(long[] words, int hash) {
    long lacking = bits(hash) & ~words[word(hash, words.length)];
    return (lacking | -lacking) >>> 63;
  }

  private static int word(int hash, int words) {
    return (int) (Integer.toUnsignedLong(hash) * words >>> Integer.SIZE);
  }

  private static long bits(int hash) {
    long mixed = hash * SEED;
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 40);
  }

  public void write(DataOutput out) throws IOException {
    PackedLongs.write(ofKeys, ofKeys.length, out);
    PackedLongs.write(ofStarts, ofStarts.length, out);
    firsts.write(out);
  }

  public static KeyFilter read(DataInput in) throws IOException {
    KeyFilter filter = new KeyFilter(PackedLongs.read(in), PackedLongs.read(in), new FirstParts());
    filter.firsts.addAll(in);
    return filter;
  }

  /** The hashes of some of a side's keys. A task has too few for a whole filter to be worth it. */
  public static final class Builder {
    private final FirstParts firsts = new FirstParts();

    /** Each key's, below that of its start. */
    private long[] hashes = {};

    private int size;
    private boolean tooMany;
    private boolean hasShortKeys;

    public boolean hasTooMany() {
      return tooMany;
    }

    public void add(int width, int count, GroupTable.KeyReader keys) {
      if (width == 1) {
        // A column with a dictionary lists each of its values once.
        KeyList values = new KeyList();
        var _ = keys.read(0, values);
        add(values.hashes(HASHER), starts(values), at -> at);
        return;
      }
      int[][] firstKey = new int[2][];
      long[] more =
          hashes(
              width,
              count,
              keys,
              (values, places) -> {
                firstKey[0] = starts(values);
                firstKey[1] = Arrays.copyOf(places, count);
              });
      add(more, firstKey[0], at -> firstKey[1][at]);
    }

    /** Notes some first parts, and returns the hash of each one's start. */
    private int[] starts(KeyList values) {
      firsts.addAll(values);
      int[] starts = new int[values.size()];
      Slice text = new Slice();
      for (int at = 0; at < starts.length && !hasShortKeys; at++) {
        values.text(at, text);
        hasShortKeys =
            values.type(at) != Answer.Type.STRING
                || (text.length() > 0 && text.length() < START_BYTES + Long.BYTES);
        starts[at] = hasShortKeys || text.length() == 0 ? 0 : start(text);
      }
      return starts;
    }

    private void add(long[] more, int[] starts, IntUnaryOperator places) {
      long[] recent = new long[RECENT];
      int kept = 0;
      for (int at = 0; at < more.length; at++) {
        long both =
            (long) starts[places.applyAsInt(at)] << Integer.SIZE
                | Integer.toUnsignedLong((int) more[at]);
        int slot = (int) both & (RECENT - 1);
        more[kept] = both;
        // An unused slot holds 0.
        kept += recent[slot] != both || both == 0 ? 1 : 0;
        recent[slot] = both;
      }
      add(Arrays.copyOf(more, kept));
    }

    private void add(long[] more) {
      tooMany |= size + more.length > Threshold.MOST_FILTER_KEYS.get();
      if (tooMany) {
        hashes = new long[0];
        size = 0;
        return;
      }
      if (size + more.length > hashes.length) {
        int capacity = Math.clamp(2L * size, size + more.length, Threshold.MOST_FILTER_KEYS.get());
        Heap.expect((long) Long.BYTES * capacity);
        hashes = Arrays.copyOf(hashes, capacity);
      }
      System.arraycopy(more, 0, hashes, size, more.length);
      size += more.length;
    }

    /** About how many different hashes there are. */
    private int distinct() {
      long[] sample =
          Arrays.stream(hashes, 0, size).filter(it -> it % SAMPLED == 0).sorted().toArray();
      long repeats =
          IntStream.range(1, sample.length).filter(at -> sample[at] == sample[at - 1]).count();
      return sample.length < SAMPLED || repeats == 0
          ? size
          : (int) Math.min(size, SAMPLED * (sample.length - repeats + SAMPLED));
    }

    private void dropRepeats() {
      Arrays.sort(hashes, 0, size);
      int kept = 1;
      for (int at = 1; at < size; at++) {
        hashes[kept] = hashes[at];
        kept += hashes[at] != hashes[kept - 1] ? 1 : 0;
      }
      size = kept;
    }

    public void write(DataOutput out) throws IOException {
      if (3L * distinct() < 2L * size) {
        dropRepeats();
      }
      out.writeBoolean(tooMany);
      out.writeBoolean(hasShortKeys);
      PackedLongs.write(hashes, size, out);
      firsts.write(out);
    }

    /** Adds one that was written. */
    public void addAll(DataInput in) throws IOException {
      tooMany |= in.readBoolean();
      hasShortKeys |= in.readBoolean();
      add(PackedLongs.read(in));
      firsts.addAll(in);
    }

    public KeyFilter build(int bitsAKey) {
      if (tooMany) {
        return passingAll();
      }
      int words = distinct() * bitsAKey / Long.SIZE + 1;
      long[] ofKeys = filter(0, words);
      long[] ofStarts = hasShortKeys ? new long[0] : filter(Integer.SIZE, words);
      // Starts that many keys share set fewer bits.
      boolean tellApart = size > 0 && 10 * setBits(ofStarts) >= 9 * setBits(ofKeys);
      return new KeyFilter(ofKeys, tellApart ? ofStarts : new long[0], firsts);
    }

    private long[] filter(int shift, int length) {
      long[] words = new long[length];
      for (int at = 0; at < size; at++) {
        int hash = (int) (hashes[at] >>> shift);
        words[word(hash, words.length)] |= bits(hash);
      }
      return words;
    }

    private static long setBits(long[] words) {
      return Arrays.stream(words).map(Long::bitCount).sum();
    }
  }
}
