package io.spinecut.tree;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The versions that one query reads, in their document order: by name, and then by number. Where it
 * asks for the latest version of a name, that is here, and so is the last of that name.
 *
 * <p>A node's position has the index of its document in its high bits.
 *
 * @param own the index of the version that the query was sent to
 */
public record DocumentList(List<Entry> entries, int own) {
  public static final int MAX_DOCUMENTS = 1_000;
  public static final DocumentList UNNAMED = new DocumentList(List.of(new Entry("", 1)), 0);

  private static final int NODE_BITS = 46;

  public record Entry(String name, long version) {
    public static final Comparator<Entry> ORDER =
        Comparator.comparing(Entry::name).thenComparingLong(Entry::version);
  }

  public static long firstPosition(int document) {
    return (long) document << NODE_BITS;
  }

  public static int documentAt(long position) {
    return (int) (position >>> NODE_BITS);
  }

  /** A position as users see it, counted from its own document's node. */
  public static long withinDocument(long position) {
    return position - firstPosition(documentAt(position));
  }

  /** The indexes that a name stands for, or for null the query's own. */
  public BitSet find(@Nullable DocumentName wanted) {
    BitSet found = new BitSet();
    for (int at = 0; at < entries.size(); at++) {
      found.set(at, wanted == null ? at == own : isNamed(at, wanted));
    }
    return found;
  }

  private boolean isNamed(int at, DocumentName wanted) {
    Entry entry = entries.get(at);
    boolean isLast = at + 1 == entries.size() || !entries.get(at + 1).name.equals(entry.name);
    return wanted.matches(entry.name)
        && (wanted.version() == DocumentName.LATEST ? isLast : wanted.version() == entry.version);
  }

  public void write(ByteWriter out) {
    out.writeVarint(entries.size());
    for (Entry entry : entries) {
      out.writeString(entry.name);
      out.writeVarint(entry.version);
    }
    out.writeVarint(own);
  }

  public static DocumentList read(ByteReader in) {
    List<Entry> entries = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      entries.add(new Entry(in.readString(), in.readVarint()));
    }
    return new DocumentList(List.copyOf(entries), in.readCount());
  }
}
