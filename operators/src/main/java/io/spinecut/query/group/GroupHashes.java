package io.spinecut.query.group;

import io.spinecut.query.rows.Buckets;
import io.spinecut.tree.memory.Heap;

/** Hashes of a table's groups by their keys' values: the same in every process, for one seed. */
public final class GroupHashes {
  private final long[] ofAllKeys;
  private final long[] buckets;
  private final int[][] ids;

  /** A group's bucket goes by its first {@code bucketKeys} keys alone. */
  public GroupHashes(GroupTable table, int bucketKeys, long seed) {
    Heap.expect(24L * table.size());
    KeyHasher hasher = new KeyHasher(seed);
    ids = table.valueIds();
    ofAllKeys = hashes(table, 0, hasher);
    buckets = new long[table.size()];
    for (int key = 0; key < table.keyCount(); key++) {
      if (key > 0) {
        long[] own = hashes(table, key, hasher);
        hasher.ofWords(ofAllKeys, ofAllKeys.length);
        for (int group = 0; group < own.length; group++) {
          ofAllKeys[group] += own[group];
        }
      }
      for (int group = 0; key == bucketKeys - 1 && group < buckets.length; group++) {
        buckets[group] = Buckets.of(ofAllKeys[group]);
      }
    }
  }

  /** Of each group's value for one key. A value that many groups have is hashed once. */
  private long[] hashes(GroupTable table, int key, KeyHasher hasher) {
    long[] ofValues = table.values(key).hashes(hasher);
    if (table.keyCount() == 1) {
      return ofValues;
    }
    int[] own = ids[key];
    long[] ofGroups = new long[table.size()];
    for (int group = 0; group < ofGroups.length; group++) {
      ofGroups[group] = ofValues[own[group]];
    }
    return ofGroups;
  }

  public int size() {
    return ofAllKeys.length;
  }

  public long of(int group) {
    return ofAllKeys[group];
  }

  /** The table's {@link GroupTable#valueIds()}. */
  int[][] valueIds() {
    return ids;
  }

  long[] buckets() {
    return buckets;
  }
}
