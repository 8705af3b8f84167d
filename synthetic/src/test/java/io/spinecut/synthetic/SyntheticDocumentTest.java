package io.spinecut.synthetic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SyntheticDocumentTest {
  @ParameterizedTest
  @EnumSource
  void eventsFormOneTreeOfTheGivenItemsAndDepth(Shape shape) {
    for (long depth : new long[] {0, 2, 3, 7, 20_000}) {
      for (long items = 2; items < 300_000; items += items < 120 ? 1 : items * 2) {
        TreeCheck check = new TreeCheck();
        new SyntheticDocument(shape, Notation.XML, items, depth, 1).walk(check);
        assertThat(check.open).isEmpty();
        assertThat((long) check.seen.cardinality()).isEqualTo(items);
        if (depth > 0 && shape.isDeep() && items > 3 * depth) {
          assertThat(check.levels).isEqualTo(depth);
        } else if (depth > 0) {
          assertThat(check.levels).isLessThanOrEqualTo(depth);
        } else if (shape.isDeep()) {
          assertThat(check.levels).isGreaterThan(items / 3);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void anyOffsetAndThreadCountGiveTheSameBytes(Shape shape) throws IOException {
    SyntheticDocument document = SyntheticDocument.ofSize(shape, Notation.JSON, 3_000_000, 0, 7);
    byte[] whole = document.toBytes();
    for (int offset : new int[] {0, 1, 1_234_567, whole.length - 1, whole.length}) {
      try (InputStream text = document.open(offset, 1 + offset % 3)) {
        assertThat(
                Arrays.mismatch(
                    text.readAllBytes(), Arrays.copyOfRange(whole, offset, whole.length)))
            .isEqualTo(-1);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void sizeIsWithinOnePercent(Shape shape) throws IOException {
    for (Notation notation : Notation.values()) {
      for (long bytes : shape.supports(notation) ? new long[] {1 << 20, 50 << 20} : new long[0]) {
        SyntheticDocument document = SyntheticDocument.ofSize(shape, notation, bytes, 0, 3);
        try (InputStream text = document.open()) {
          assertThat(text.transferTo(OutputStream.nullOutputStream()))
              .isCloseTo(bytes, withinPercentage(1));
        }
      }
    }
  }

  @Test
  void seedsDiffer() {
    assertThat(new SyntheticDocument(Shape.CHAIN, Notation.XML, 50, 0, 1).toBytes())
        .isNotEqualTo(new SyntheticDocument(Shape.CHAIN, Notation.XML, 50, 0, 2).toBytes());
  }

  @Test
  void deepJsonHasFieldsAfterTheNestedChild() {
    byte[] text = new SyntheticDocument(Shape.CHAIN, Notation.JSON, 3, 0, 1).toBytes();
    assertThat(new String(text, UTF_8)).contains("}],\"w\":");
  }

  @Test
  void longWordsOccurInNoOtherWord() {
    assertThat(Fields.WORDS).doesNotHaveDuplicates();
    assertThat(Fields.WORDS.subList(0, Fields.SHORT_WORDS)).allMatch(word -> word.length() < 6);
    assertThat(Fields.WORDS.subList(Fields.SHORT_WORDS, Fields.WORDS.size()))
        .allMatch(word -> word.length() == 6);
  }

  @Test
  void aSingleTreeHasNoJsonLinesForm() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SyntheticDocument(Shape.CHAIN, Notation.JSONL, 9, 0, 1))
        .withMessageContaining("JSON Lines");
  }

  /** Holds every event against a real stack. */
  private static final class TreeCheck implements ItemVisitor {
    final Deque<Long> open = new ArrayDeque<>();
    final BitSet seen = new BitSet();
    long levels;
    private boolean justOpened = true;
    private boolean openedLeaf;

    @Override
    public void open(long id, long parent, long depth, boolean first, boolean leaf) {
      require(!seen.get((int) id) && depth == open.size() && first == justOpened && !openedLeaf);
      require(open.isEmpty() ? id == 0 : parent == open.element());
      seen.set((int) id);
      open.push(id);
      levels = Math.max(levels, open.size());
      justOpened = true;
      openedLeaf = leaf;
    }

    @Override
    public void close(long id, long depth, boolean leaf) {
      require(open.pop() == id && depth == open.size() && leaf == justOpened && leaf == openedLeaf);
      justOpened = false;
      openedLeaf = false;
    }

    private void require(boolean condition) {
      if (!condition) {
        throw new AssertionError("an event contradicts the stack after " + seen.cardinality());
      }
    }
  }
}
