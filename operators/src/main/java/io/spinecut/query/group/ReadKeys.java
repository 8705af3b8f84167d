package io.spinecut.query.group;

import java.util.Arrays;

/** Keeps the first keys of some rows, so that they are spelled once however often they are read. */
public final class ReadKeys implements GroupTable.KeyReader {
  private final GroupTable.KeyReader source;
  private final KeyList[] values;
  private final int[][] places;

  public ReadKeys(int width, int count, GroupTable.KeyReader source) {
    this.source = source;
    values = new KeyList[width];
    places = new int[width][];
    for (int key = 0; key < width; key++) {
      values[key] = new KeyList();
      values[key].expect(count);
      places[key] = Arrays.copyOf(source.read(key, values[key]), count);
    }
  }

  @Override
  public int[] read(int key, KeyList into) {
    if (key >= values.length) {
      return source.read(key, into);
    }
    for (int at = 0; at < values[key].size(); at++) {
      into.add(values[key], at);
    }
    return places[key].clone();
  }
}
