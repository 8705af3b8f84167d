package io.spinecut.tree.text;

import io.spinecut.tree.Slice;
import io.spinecut.tree.Terms;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.PlaneWriter;
import io.spinecut.tree.bits.Planes;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Writes a {@link WordIndex}: it counts the terms, is told which to list, and then writes. */
final class IndexWriter {
  /** A term takes about this share of its bytes in the vocabulary, and a byte for its length. */
  private static final double SPELLING_SHARE = 0.9;

  /** Edges would take over 3% of strings that are shorter on average. */
  private static final int EDGES_FROM_BYTES = 160;

  private static final int UNLISTED = -1;

  private final StringPile vocabulary = new StringPile();
  private final Postings.Builder postings = new Postings.Builder();
  private final PlaneWriter planes = new PlaneWriter();
  private final ByteWriter rare = new ByteWriter();
  private final TermCutter cutter;

  /** The bytes that it takes to list the terms whose numbers of strings have so many bits. */
  private final double[] bytesByBits = new double[Integer.SIZE + 1];

  /** For each term: the last string that had it plus one, above the number of its strings. */
  private long[] tallies = {};

  private int[] ranks = {};
  private int[] counts = {};
  private int[] listed = {};
  private int[] unlisted = {};
  private @Nullable ListWriter vocabularyWriter;
  private int strings;
  private boolean hasEdges;

  IndexWriter(TermCutter cutter) {
    this.cutter = cutter;
  }

  /** Counts each term's strings. The cutter is left with each string's distinct terms. */
  void count(StringPile text) {
    strings = text.size();
    hasEdges = text.totalBytes() >= (long) EDGES_FROM_BYTES * strings;
    ByteTable terms = cutter.vocabulary;
    if (tallies.length < terms.size()) {
      tallies = new long[terms.size() + terms.size() / 4];
      ranks = new int[tallies.length];
      counts = new int[tallies.length];
    }
    Arrays.fill(tallies, 0, terms.size(), 0);
    for (int index = 0, from = 0, distinct = 0; index < strings; index++) {
      int to = cutter.ends[index];
      distinct = tally(index + 1L << Integer.SIZE, cutter.terms, from, to, distinct);
      cutter.ends[index] = distinct;
      from = to;
    }
    Arrays.fill(bytesByBits, 0);
    for (int term = 0; term < terms.size(); term++) {
      int count = (int) tallies[term];
      bytesByBits[Planes.bitsFor(count)] +=
          SPELLING_SHARE * terms.length(term) + 2 + Postings.bits(count, strings) / 8.0;
    }
  }

  private int tally(long stamp, int[] terms, int from, int to, int kept) {
    long[] seen = tallies;
    int end = kept;
    for (int at = from; at < to; at++) {
      int term = terms[at];
      long tally = seen[term];
      int isNew = (int) (tally - stamp >>> 63);
      seen[term] = stamp | (int) tally + isNew;
      terms[end] = term;
      end += isNew;
    }
    return end;
  }

  /** About how large the index is if it lists the terms of at least so many strings: 1, 2, 4… */
  double bytes(int fewestStrings) {
    return (hasEdges ? 2 * Edges.bytes(strings) : 0)
        + Arrays.stream(bytesByBits, Planes.bitsFor(fewestStrings), bytesByBits.length).sum();
  }

  /** Lists such terms, in an order. Returns whether there are any. */
  boolean list(int fewestStrings, IntUnaryOperator order) {
    ByteTable terms = cutter.vocabulary;
    vocabulary.clear(terms.size());
    for (int place = 0; place < terms.size(); place++) {
      int term = order.applyAsInt(place);
      int count = (int) tallies[term];
      ranks[term] = count < fewestStrings ? UNLISTED : vocabulary.size();
      if (count >= fewestStrings) {
        counts[vocabulary.size()] = count;
        vocabulary.text().write(terms.bytes(), terms.start(term), terms.end(term));
        vocabulary.endString();
      }
    }
    postings.begin(counts, vocabulary.size(), strings);
    return vocabulary.size() > 0;
  }

  /**
   * Takes some strings, each once and in order. Returns their unlisted terms, with spaces between
   * them, until the next call.
   */
  Slice add(int first, int end) {
    ByteTable terms = cutter.vocabulary;
    rare.clear();
    for (int index = first; index < end; index++) {
      int from = index == 0 ? 0 : cutter.ends[index - 1];
      int to = cutter.ends[index];
      int count = separate(from, to);
      postings.add(index, listed, count);
      for (int at = 0; at < to - from - count; at++) {
        rare.write(terms.bytes(), terms.start(unlisted[at]), terms.end(unlisted[at]));
        rare.array()[rare.size()] = ' ';
        rare.resize(rare.size() + 1);
      }
    }
    return new Slice().set(rare.array(), 0, rare.size());
  }

  /** Notes the ranks of the listed terms, and the numbers of the others. Returns how many are. */
  private int separate(int from, int to) {
    if (listed.length <= to - from) {
      listed = new int[2 * (to - from) + 1];
      unlisted = new int[listed.length];
    }
    int count = 0;
    for (int at = from; at < to; at++) {
      int term = cutter.terms[at];
      int rank = ranks[term];
      listed[count] = rank;
      unlisted[at - from - count] = term;
      count += ~rank >>> 31;
    }
    return count;
  }

  boolean isComplete() {
    return vocabulary.size() == cutter.vocabulary.size();
  }

  /** Follows the other parts of a list, which starts at a given byte. */
  void write(StringPile text, int base, PartWriter out, ByteWriter directory) {
    ByteTable terms = cutter.vocabulary;
    directory.writeVarint(out.body().size() - base);
    directory.writeBoolean(isComplete());
    directory.writeBoolean(hasEdges);
    directory.writeBoolean(Terms.isPlain(new Slice().set(terms.bytes(), 0, terms.totalBytes())));
    if (listed.length < strings + PlaneWriter.SPARE) {
      listed = new int[2 * strings + PlaneWriter.SPARE];
      unlisted = new int[listed.length];
    }
    if (hasEdges) {
      Edges.FIRST.write(text, listed, planes, out);
      Edges.LAST.write(text, listed, planes, out);
    }
    postings.write(out, directory);
    int start = out.body().size();
    if (vocabularyWriter == null) {
      vocabularyWriter = new ListWriter();
    }
    ListWriter.Written written = vocabularyWriter.writeTerms(vocabulary, out);
    directory.writeVarint(vocabulary.size());
    directory.writeVarint(vocabulary.totalBytes());
    directory.writeBoolean(written.form() == StringList.Form.SLICED);
    directory.writeVarint(
        out.body().size() - start - written.directoryBytes() - PartReader.CHECKSUM_BYTES);
    directory.writeVarint(written.directoryBytes());
  }
}
