package io.spinecut.query.group;

import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** The keys that many rows of a sample have, by hash, and at least how many. */
public final class HotKeys {
  /** From so many rows in one frame a key is counted. */
  private static final int FEWEST_IN_A_FRAME = 3;

  private static final int MOST_KEYS = 1_024;

  private final Map<Long, Long> counts = new HashMap<>();

  /** A hash of each of so many rows' keys, which is the same in every process. */
  public static long[] hashes(int width, int count, GroupTable.KeyReader reader) {
    return KeyFilter.hashes(width, count, reader, (_, _) -> {});
  }

  public Map<Long, Long> counts() {
    return Collections.unmodifiableMap(counts);
  }

  /** Adds the hashes of a frame's rows, which it sorts. */
  public void add(long[] hashes) {
    Arrays.sort(hashes);
    for (int from = 0, to = 0; from < hashes.length; from = to) {
      while (to < hashes.length && hashes[to] == hashes[from]) {
        to++;
      }
      if (to - from >= FEWEST_IN_A_FRAME) {
        add(hashes[from], to - from);
      }
    }
  }

  private void add(long hash, long rows) {
    counts.merge(hash, rows, Long::sum);
    if (counts.size() == 2 * MOST_KEYS) {
      long middle = counts.values().stream().mapToLong(it -> it).sorted().toArray()[MOST_KEYS];
      counts.values().removeIf(it -> it <= middle);
    }
  }

  public void write(DataOutput out) throws IOException {
    Wire.writeLong(out, counts.size());
    for (var key : counts.entrySet()) {
      out.writeLong(key.getKey());
      Wire.writeLong(out, key.getValue());
    }
  }

  /** Adds those that were written. */
  public void addAll(DataInput in) throws IOException {
    for (int left = Wire.readInt(in); left > 0; left--) {
      add(in.readLong(), Wire.readLong(in));
    }
  }
}
