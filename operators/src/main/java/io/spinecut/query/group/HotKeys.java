package io.spinecut.query.group;

import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** The keys that many rows of a sample have, by hash, and between which positions those lie. */
public final class HotKeys {
  /** From so many rows in one tile a key is counted. */
  private static final int FEWEST_IN_A_TILE = 8;

  private static final int MOST_KEYS = 1_024;

  /** At least so many rows have the key, in tiles that start from one position to another. */
  public record Rows(long count, long first, long last) {
    Rows plus(Rows other) {
      return new Rows(
          count + other.count, Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  private final Map<Long, Rows> keys = new HashMap<>();

  /** A hash of each of so many rows' keys, which is the same in every process. */
  public static long[] hashes(int width, int count, GroupTable.KeyReader reader) {
    return KeyFilter.hashes(width, count, reader, (_, _) -> {});
  }

  public Map<Long, Rows> keys() {
    return Collections.unmodifiableMap(keys);
  }

  /** Adds the hashes of a tile's rows, which it sorts. */
  public void add(long[] hashes, long start) {
    Arrays.sort(hashes);
    for (int from = 0, to = 0; from < hashes.length; from = to) {
      while (to < hashes.length && hashes[to] == hashes[from]) {
        to++;
      }
      if (to - from >= FEWEST_IN_A_TILE) {
        add(hashes[from], new Rows(to - from, start, start));
      }
    }
  }

  private void add(long hash, Rows rows) {
    keys.merge(hash, rows, Rows::plus);
    if (keys.size() == 2 * MOST_KEYS) {
      long middle = keys.values().stream().mapToLong(Rows::count).sorted().toArray()[MOST_KEYS];
      keys.values().removeIf(it -> it.count <= middle);
    }
  }

  public void write(DataOutput out) throws IOException {
    Wire.writeLong(out, keys.size());
    for (var key : keys.entrySet()) {
      out.writeLong(key.getKey());
      Wire.writeLong(out, key.getValue().count);
      Wire.writeLong(out, key.getValue().first);
      Wire.writeLong(out, key.getValue().last);
    }
  }

  /** Adds those that were written. */
  public void addAll(DataInput in) throws IOException {
    for (int left = Wire.readInt(in); left > 0; left--) {
      add(in.readLong(), new Rows(Wire.readLong(in), Wire.readLong(in), Wire.readLong(in)));
    }
  }
}
