package io.spinecut.query.model;

import io.spinecut.tree.disk.DiskUse;

/**
 * How much of a document some tasks read. A tile counts once for each time that it is visited.
 *
 * @param skippedTiles those that their synopsis ruled out, of which nothing else was read
 * @param bytes as stored, without the synopses
 * @param disk what it took to bring into memory whatever wasn't there
 */
public record Reading(long tiles, long skippedTiles, long bytes, DiskUse.Counts disk) {
  public static final Reading NONE = ofDisk(DiskUse.Counts.NONE);

  public static Reading ofDisk(DiskUse.Counts disk) {
    return new Reading(0, 0, 0, disk);
  }

  public static Reading ofTile(long bytes) {
    return new Reading(1, bytes == 0 ? 1 : 0, bytes, DiskUse.Counts.NONE);
  }

  /** What was read since an earlier count. */
  public Reading minus(Reading before) {
    return new Reading(
        tiles - before.tiles,
        skippedTiles - before.skippedTiles,
        bytes - before.bytes,
        new DiskUse.Counts(
            disk.bytes() - before.disk.bytes(),
            disk.requests() - before.disk.requests(),
            disk.waitedNanos() - before.disk.waitedNanos()));
  }

  public Reading plus(Reading other) {
    return new Reading(
        tiles + other.tiles,
        skippedTiles + other.skippedTiles,
        bytes + other.bytes,
        disk.plus(other.disk));
  }
}
