package io.spinecut.cluster.results;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** A file of a result and the disks that have it, which its name on the shelf spells out. */
record ShelvedFile(boolean lasting, String name, List<Long> disks) {
  static ShelvedFile parse(String text) {
    String[] words = text.split(" ", -1);
    return new ShelvedFile(
        Boolean.parseBoolean(words[0]),
        words[1],
        Arrays.stream(words).skip(2).map(HexFormat::fromHexDigitsToLong).toList());
  }

  @Override
  public String toString() {
    return disks.stream()
        .map(disk -> HexFormat.of().toHexDigits(disk.longValue()))
        .collect(Collectors.joining(" ", lasting + " " + name + " ", ""));
  }
}
