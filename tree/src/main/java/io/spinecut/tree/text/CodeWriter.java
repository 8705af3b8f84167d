package io.spinecut.tree.text;

import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import java.util.Arrays;

/** Ranks the terms of some strings, and writes each string's {@link TermCodes}. */
final class CodeWriter {
  /** The commonest terms are judged by so many. */
  private static final int SAMPLE_TERMS = 1 << 15;

  private static final int FEWEST_IN_SAMPLE = 3;

  /** A code is kept as its further bytes at the top of an int, their number, and its first byte. */
  private static final int FURTHER_SHIFT = 8;

  final StringPile codes = new StringPile();

  /** The terms' numbers, by rank. */
  int[] ranked = {};

  private int[] ofTerm = {};
  private byte[] further = {};

  void load(TermCutter cutter, int strings) {
    int terms = cutter.vocabulary.size();
    if (ranked.length < terms) {
      ranked = new int[terms + terms / 4];
      ofTerm = new int[ranked.length];
    }
    TermCodes layout = new TermCodes(terms);
    rank(cutter.terms, cutter.ends[strings - 1], terms, layout.shortest);
    for (int first = 0, rank = 0; rank < terms; first++) {
      int bytes = layout.furtherBytes(first);
      for (int rest = 0; rest < 1 << Byte.SIZE * bytes && rank < terms; rest++) {
        ofTerm[ranked[rank++]] =
            rest << Integer.SIZE - Byte.SIZE * bytes | bytes << FURTHER_SHIFT | first;
      }
    }
    codes.clear(strings);
    for (int index = 0, from = 0; index < strings; from = cutter.ends[index++]) {
      code(cutter.terms, from, cutter.ends[index]);
    }
  }

  /** The commonest come first, and the others stay in their order. */
  private void rank(int[] occurrences, int count, int terms, int shortest) {
    int[] tallies = ofTerm;
    Arrays.fill(tallies, 0, terms, 0);
    for (int at = 0, step = Math.ceilDiv(count, SAMPLE_TERMS); at < count; at += step) {
      tallies[occurrences[at]]++;
    }
    long[] common = new long[Math.min(terms, SAMPLE_TERMS / FEWEST_IN_SAMPLE)];
    int found = 0;
    for (int term = 0; term < terms; term++) {
      if (tallies[term] >= FEWEST_IN_SAMPLE) {
        common[found++] = (long) -tallies[term] << Integer.SIZE | term;
      }
    }
    Arrays.sort(common, 0, found);
    int next = 0;
    for (; next < Math.min(found, shortest); next++) {
      ranked[next] = (int) common[next];
      tallies[ranked[next]] = -1;
    }
    for (int term = 0; term < terms; term++) {
      if (tallies[term] >= 0) {
        ranked[next++] = term;
      }
    }
  }

  private void code(int[] terms, int from, int to) {
    int room = 2 * (to - from) + Integer.BYTES;
    if (further.length < room) {
      further = new byte[2 * room];
    }
    ByteWriter out = codes.text();
    out.reserve(to - from);
    byte[] firsts = out.array();
    int shift = out.size() - from;
    int back = room;
    for (int at = from; at < to; at++) {
      int code = ofTerm[terms[at]];
      firsts[at + shift] = (byte) code;
      Bytes.setInt(further, back - Integer.BYTES, code);
      back -= code >>> FURTHER_SHIFT & 3;
    }
    out.resize(to + shift);
    out.write(further, back, room);
    codes.endString();
  }
}
