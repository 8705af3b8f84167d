package io.spinecut.cluster.nest;

import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.RecordReader;
import io.spinecut.cluster.rounds.Scatter;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.cluster.rounds.proto.RowRange;
import io.spinecut.results.rows.Cells;
import io.spinecut.tree.bits.ByteTable;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.memory.Heap;
import java.util.BitSet;

/**
 * The two steps that bring parents and children together. A range's children of one parent are a
 * brood, which is linked where it is and travels as one record. So no parent is too popular.
 */
public final class Families {
  /** In place of a link's target: the brood that starts with this row has no parent. */
  static final long ORPHANED = 0;

  private Families() {}

  /**
   * Reads a range of rows.
   *
   * @param keys gets each id and each brood, by the hash of the id
   * @param outlines gets what a {@link Tour} needs of each row
   */
  public static Findings survey(RowRange range, Inlet rows, Scatter keys, Scatter outlines) {
    Survey survey = new Survey(range, rows.count(), keys);
    rows.forEachRow(survey::read);
    survey.sendBroods();
    survey.sendOutline(outlines, range.getNumber());
    return survey.findings.build();
  }

  private static final class Survey {
    final Findings.Builder findings = Findings.newBuilder();
    private final ByteTable parents = new ByteTable();
    private final BitSet roots = new BitSet();
    private final long firstSlot;
    private final RowText text;
    private final Scatter keys;

    // By parent.
    private final int[] firstChild;
    private final int[] lastChild;

    // By row.
    private final int[] toNextSibling;
    private final int[] openBytes;
    private final int[] closeBytes;

    Survey(RowRange range, int rows, Scatter keys) {
      Heap.expect(48L * rows);
      this.keys = keys;
      firstSlot = new Slots(range.getStride()).of(range.getNumber(), 0);
      text = new RowText(range);
      firstChild = new int[rows];
      lastChild = new int[rows];
      toNextSibling = new int[rows];
      openBytes = new int[rows];
      closeBytes = new int[rows];
      parents.clear(rows);
    }

    void read(Cells cells, int row) {
      if (!cells.next().isBlank()) {
        send(cells.bytes(), cells.start(), cells.end(), row, 0);
      }
      if (cells.next().isBlank()) {
        roots.set(row);
      } else {
        addChild(cells, row);
      }
      if (!text.cut(cells.next())) {
        Flaws.note(findings, Findings.Flaw.CHILDLESS_KIND, firstSlot + row);
      }
      openBytes[row] = text.open.size();
      closeBytes[row] = text.close.size();
      int bytes = openBytes[row] + closeBytes[row];
      findings.setTextBytes(findings.getTextBytes() + bytes);
      findings.setLongestPiece(Math.max(findings.getLongestPiece(), bytes));
    }

    private void addChild(Cells parentId, int row) {
      int known = parents.size();
      int parent = parents.intern(0, parentId.bytes(), parentId.start(), parentId.end());
      if (parent == known) {
        firstChild[parent] = row;
      } else {
        toNextSibling[lastChild[parent]] = row - lastChild[parent];
      }
      lastChild[parent] = row;
    }

    void sendBroods() {
      for (int parent = 0; parent < parents.size(); parent++) {
        int reach = lastChild[parent] - firstChild[parent] + 1;
        send(
            parents.bytes(), parents.start(parent), parents.end(parent), firstChild[parent], reach);
      }
    }

    /** A brood's reach counts the slots from its first row to its last. An id's is 0. */
    private void send(byte[] id, int start, int end, int row, int reach) {
      long word =
          end - start < Long.BYTES
              ? Bytes.key(id, start, end - start)
              : ByteTable.hash(id, start, end, keys.seed(), Long.reverse(keys.seed()));
      keys.number(firstSlot + row)
          .number(reach)
          .text(id, start, end)
          .sendTo(keys.partitionOf(ByteTable.hash(word, keys.seed())));
    }

    void sendOutline(Scatter outlines, int range) {
      for (int row = 0; row < openBytes.length; row++) {
        long place = 2L * toNextSibling[row] + (roots.get(row) ? 1 : 0);
        outlines.number(openBytes[row]).number(closeBytes[row]).number(place).sendTo(range);
      }
    }
  }

  /**
   * Reads a partition of ids and broods, which are in the order of their ranges.
   *
   * @param links gets an event and its successor, by the range of the former
   */
  public static Findings match(RowRange any, Inlet keys, Scatter links) {
    Match match = new Match(new Slots(any.getStride()), keys.count(), links);
    match.readIds(keys.records());
    match.linkBroods(keys.records());
    match.closeParents();
    return match.findings.build();
  }

  private static final class Match {
    final Findings.Builder findings = Findings.newBuilder();
    private final ByteTable ids = new ByteTable();
    private final Slots slots;
    private final Scatter links;

    /** For each id its row's slot, and then the last event so far among that row's children. */
    private final long[] rows;

    Match(Slots slots, int keys, Scatter links) {
      Heap.expect(40L * keys);
      this.slots = slots;
      this.links = links;
      rows = new long[2 * keys];
      ids.clear(keys / 2);
    }

    void readIds(RecordReader in) {
      while (in.hasNext()) {
        long slot = in.number();
        boolean isId = in.number() == 0;
        int start = in.text();
        if (isId) {
          int at = 2 * ids.intern(0, in.bytes(), start, in.end());
          if (rows[at] != 0) {
            Flaws.note(findings, Findings.Flaw.REPEATED_ID, slot);
          }
          rows[at] = slot;
          rows[at + 1] = Slots.open(slot);
        }
      }
    }

    void linkBroods(RecordReader in) {
      while (in.hasNext()) {
        long first = in.number();
        long reach = in.number();
        int start = in.text();
        if (reach == 0) {
          continue;
        }
        int at = 2 * ids.find(0, in.bytes(), start, in.end());
        if (at < 0) {
          links.number(Slots.open(first)).number(ORPHANED).sendTo(slots.range(first));
        } else {
          link(rows[at + 1], Slots.open(first));
          rows[at + 1] = Slots.close(first + reach - 1);
        }
      }
    }

    void closeParents() {
      for (int at = 0; at < 2 * ids.size(); at += 2) {
        if (rows[at + 1] != Slots.open(rows[at])) {
          link(rows[at + 1], Slots.close(rows[at]));
        }
      }
    }

    private void link(long event, long successor) {
      int range = slots.rangeOfEvent(event);
      if (range != slots.rangeOfEvent(successor)) {
        findings.setCrossings(findings.getCrossings() + 1);
      }
      links.number(event).number(successor).sendTo(range);
    }
  }
}
