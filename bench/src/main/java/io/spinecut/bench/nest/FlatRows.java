package io.spinecut.bench.nest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.bench.keys.Concatenation;
import java.io.InputStream;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The nodes of a complete tree as shuffled rows. A row is a function of its place, so nothing is
 * kept for each, however many there are.
 *
 * @param arity how many children a node has. A chain has 1
 * @param textBytes how much prose each row has
 */
public record FlatRows(long rows, long arity, int textBytes, boolean isXml, long seed) {
  private static final int BLOCK_ROWS = 1 << 14;
  private static final long ID_MASK = (1L << 40) - 1;
  private static final int CHECKED_DIGITS = 1_000;

  /** The node in a place: a permutation of a power of two, repeated until it gives a node. */
  private long nodeAt(long place) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(rows);
    long node = place;
    do {
      for (int round = 0; round < 3; round++) {
        node = (node * 0x9E3779B97F4A7C15L + seed) & ((1L << bits) - 1);
        node ^= node >>> (bits + 1) / 2;
      }
    } while (node >= rows);
    return node;
  }

  private static long id(long node) {
    return (node + 1) * 0x9E3779B97L & ID_MASK;
  }

  /** The text: JSON Lines, or an element for each row. */
  public InputStream open() {
    return Concatenation.of(Math.toIntExact(Math.ceilDiv(rows, BLOCK_ROWS)), this::block);
  }

  private byte[] block(int block) {
    SplittableRandom letters = new SplittableRandom(seed + block);
    long end = Math.min(rows, (block + 1L) * BLOCK_ROWS);
    StringBuilder text = new StringBuilder(isXml && block == 0 ? "<rows>\n" : "");
    for (long place = (long) block * BLOCK_ROWS; place < end; place++) {
      long node = nodeAt(place);
      text.append(isXml ? "<row id=\"" : "{\"id\":").append(id(node));
      if (node > 0) {
        text.append(isXml ? "\" up=\"" : ",\"up\":").append(id((node - 1) / arity));
      }
      text.append(isXml ? "\" text=\"" : ",\"text\":\"");
      for (int at = 0; at < textBytes; at++) {
        text.append((char) letters.nextInt('a', 'i'));
      }
      text.append(isXml ? "\"/>\n" : "\"}\n");
    }
    return text.append(isXml && end == rows ? "</rows>\n" : "").toString().getBytes(UTF_8);
  }

  /** Queries on the nested rows, and their answers. */
  public Map<String, String> checks() {
    long weighted = 0;
    long depth = 0;
    for (long node = 0, levelEnd = 1; node < rows; node++) {
      if (node == levelEnd) {
        depth++;
        levelEnd = levelEnd * arity + 1;
      }
      weighted += id(node) % CHECKED_DIGITS * (depth % CHECKED_DIGITS);
    }
    String row = isXml ? "row" : "_";
    return Map.of(
        "count(//%s)".formatted(row),
        Long.toString(rows),
        isXml
            ? "count(//row[number(@up) = number(../@id)])"
            : "count(//_[number(up) = number(../../id)])",
        Long.toString(rows - 1),
        "sum(//%s/((%s mod %d) * (count(ancestor::%s) mod %d)))"
            .formatted(row, isXml ? "@id" : "id", CHECKED_DIGITS, row, CHECKED_DIGITS),
        Long.toString(weighted));
  }
}
