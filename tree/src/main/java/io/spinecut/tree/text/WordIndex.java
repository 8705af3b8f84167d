package io.spinecut.tree.text;

import io.spinecut.tree.Affixes;
import io.spinecut.tree.Slice;
import io.spinecut.tree.Terms;
import io.spinecut.tree.TextRange;
import io.spinecut.tree.WordTest;
import io.spinecut.tree.bits.Bits;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.Scratch;
import io.spinecut.tree.text.StringList.Form;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says which strings of a list have which {@link Terms}. Its parts are the {@link Edges}, the
 * {@link Postings} and the <i>vocabulary</i>, which is a list of its own. One that isn't
 * <i>complete</i> leaves out the rare terms, and the list has a {@link GramFilter} of just those.
 *
 * <p>A search tests the vocabulary, and takes the strings of the terms that pass. It looks at their
 * text only if the test reaches beyond a term.
 */
final class WordIndex {
  /** Tests the text itself, as {@link StringList#select} does. */
  interface Verifier {
    void select(Predicate<Slice> test, long[] chosen, long[] into);
  }

  /** So many strings are read sooner than the vocabulary is searched. */
  private static final int FEW_STRINGS = 8;

  final int vocabularyBytes;
  private final BlockedStrings list;
  private final int size;
  private final Scratch.Pool pool;
  private final int start;
  private final boolean isComplete;
  private final boolean hasEdges;
  private final boolean isPlain;
  private final Postings postings;
  private final int terms;
  private final Form form;
  private final int directoryAt;
  private final int directoryBytes;
  private @Nullable StringList vocabulary;

  /** Reads the end of the list's directory. */
  WordIndex(BlockedStrings list, ByteReader directory) {
    this.list = list;
    size = list.size;
    pool = list.scratch.temporary;
    start = directory.readCount();
    isComplete = directory.readBoolean();
    hasEdges = directory.readBoolean();
    isPlain = directory.readBoolean();
    postings = new Postings(size, directory);
    terms = directory.readCount();
    vocabularyBytes = directory.readCount();
    form = directory.readBoolean() ? Form.SLICED : Form.PACKED;
    directoryAt = directory.readCount();
    directoryBytes = directory.readCount();
  }

  private int pastEdges(int count) {
    return start + (hasEdges ? count : 0) * (Edges.bytes(size) + PartReader.CHECKSUM_BYTES);
  }

  StringList vocabulary() {
    if (vocabulary == null) {
      int at = pastEdges(2) + postings.bytes();
      PartReader own = (offset, length, into) -> list.parts.read(at + offset, length, into);
      vocabulary = StringList.open(form, terms, own, directoryAt, directoryBytes, list.scratch);
    }
    return vocabulary;
  }

  /** Writes the mask of the chosen strings that pass a test. */
  void select(Predicate<Slice> test, long[] chosen, long[] into, Verifier text) {
    if (!(test instanceof WordTest given)) {
      text.select(test, chosen, into);
      return;
    }
    if (isPlain && given.equals(Terms.ODD_CASES)) {
      Bits.clearAll(into, size);
      return;
    }
    WordTest sought = isPlain ? given.onPlainText() : given;
    int mark = pool.mark();
    long[] sure = emptyMask();
    long[] doubtful = emptyMask();
    if (sought.isByTerm()) {
      addIndexed(sought, sure);
      addUnindexed(sought, doubtful);
    } else if (hasEdges && sought instanceof Affixes affixes) {
      Edges.FIRST.addStrings(affixes.prefixes(), size, list.parts, pastEdges(0), pool, doubtful);
      Edges.LAST.addStrings(affixes.suffixes(), size, list.parts, pastEdges(1), pool, doubtful);
      if (!affixes.infixes().isEmpty()) {
        select(WordTest.anyOf(affixes.infixes()), chosen, sure, text);
      }
    } else if (hasEdges && sought instanceof TextRange range && range.sharedBytes() > 0) {
      Edges.FIRST.addStrings(range.words(), size, list.parts, pastEdges(0), pool, doubtful);
    } else {
      Bits.fill(doubtful, size);
    }
    Bits.and(chosen, sure, size);
    Bits.and(chosen, Bits.andNot(doubtful, sure, doubtful, size), size);
    if (!sought.isByTerm()) {
      sought.termTests().forEach(each -> retainLikely(each, doubtful));
    }
    if (Bits.isEmpty(doubtful, size)) {
      Bits.copy(sure, into, size);
    } else {
      text.select(sought, doubtful, into);
      Bits.or(sure, into, size);
    }
    pool.release(mark);
  }

  private long[] emptyMask() {
    long[] mask = pool.mask(size);
    Bits.clearAll(mask, size);
    return mask;
  }

  /** Clears from a mask strings that have no term which passes, unless they are few already. */
  private void retainLikely(WordTest test, long[] strings) {
    if (Bits.count(strings, size) > FEW_STRINGS) {
      long[] likely = emptyMask();
      addUnindexed(test, likely);
      if (!Bits.isWithin(strings, likely, size)) {
        addIndexed(test, likely);
        Bits.and(likely, strings, size);
      }
    }
  }

  /** Adds the strings that have a term of the vocabulary which passes a test. */
  private void addIndexed(WordTest test, long[] strings) {
    int mark = pool.mark();
    long[] all = pool.mask(terms);
    long[] passing = pool.mask(terms);
    Bits.fill(all, terms);
    vocabulary().select(test, all, passing);
    postings.addStrings(passing, list.parts, pastEdges(2), pool, strings);
    pool.release(mark);
  }

  /** Adds the strings that may have another such term. */
  private void addUnindexed(WordTest test, long[] strings) {
    if (!isComplete) {
      ((SlicedStrings) list).addLikely(test.words(), strings);
    }
  }
}
