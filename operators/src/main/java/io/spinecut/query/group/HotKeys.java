package io.spinecut.query.group;

import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The keys that many rows have, by hash, and at least how many. */
public final class HotKeys {
  /** From so many rows in one frame a key is counted. */
  private static final int FEWEST_IN_A_FRAME = 3;

  private final int most;

  private final Map<Long, Long> counts = new HashMap<>();

  /** At twice so many keys it forgets the rarer half. */
  public HotKeys(int most) {
    this.most = most;
  }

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

  /** Adds the keys of a table in which a total counts their rows, if they have so many. */
  public void add(GroupTable counted, int total, long fewest) {
    GroupTotals rows = counted.totals(total);
    int[] common =
        IntStream.range(0, counted.size()).filter(it -> rows.narrow(it) >= fewest).toArray();
    long[] hashes = hashes(counted.keyCount(), common.length, counted.keysOf(common));
    for (int at = 0; at < common.length; at++) {
      add(hashes[at], rows.narrow(common[at]));
    }
  }

  private void add(long hash, long rows) {
    counts.merge(hash, rows, Long::sum);
    if (counts.size() == 2L * most) {
      long middle = counts.values().stream().mapToLong(it -> it).sorted().toArray()[most];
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
