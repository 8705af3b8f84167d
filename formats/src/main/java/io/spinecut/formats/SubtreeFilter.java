package io.spinecut.formats;

import io.spinecut.formats.json.JsonWriter;
import io.spinecut.formats.source.Output;
import io.spinecut.formats.xml.NamespaceScope;
import io.spinecut.formats.xml.XmlWriter;
import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Label;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.UnquotedStrings;
import java.util.PrimitiveIterator;
import org.jspecify.annotations.Nullable;

/** Writes the subtrees at some positions, each with a newline after it, and skips what it can. */
final class SubtreeFilter implements DocumentVisitor {
  private static final long NO_MORE = Long.MAX_VALUE;

  private final PrimitiveIterator.OfLong roots;
  private final Output out;
  private final boolean xml;
  private final UnquotedStrings unquoted;
  private final NamespaceScope scope = new NamespaceScope();

  /** Null between subtrees. */
  private @Nullable DocumentVisitor writer;

  private long wanted;
  private long position;
  private long depth;
  private long rootDepth;
  private boolean owesNamespaces;

  SubtreeFilter(PrimitiveIterator.OfLong roots, Output out, boolean xml, UnquotedStrings unquoted) {
    this.unquoted = unquoted;
    this.roots = roots;
    this.out = out;
    this.xml = xml;
    wanted = nextRoot();
  }

  private long nextRoot() {
    return roots.hasNext() ? roots.nextLong() : NO_MORE;
  }

  @Override
  public boolean skips(long nodes) {
    boolean skipped = writer == null && wanted >= position + nodes;
    position += skipped ? nodes : 0;
    return skipped;
  }

  @Override
  public boolean isDone() {
    return wanted == NO_MORE;
  }

  @Override
  public void open(Label label) {
    declareNamespaces();
    depth++;
    if (position++ == wanted) {
      writer = xml ? new XmlWriter(out) : new JsonWriter(out, false, unquoted);
      rootDepth = depth;
      owesNamespaces = true;
    }
    if (writer != null) {
      writer.open(label);
    }
  }

  @Override
  public void namespace(String name, Slice value) {
    if (writer == null || owesNamespaces) {
      scope.declare(depth, name, value.toString());
    } else {
      writer.namespace(name, value);
    }
  }

  @Override
  public void attribute(String name, Slice value) {
    declareNamespaces();
    position++;
    if (writer != null) {
      writer.attribute(name, value);
    }
  }

  @Override
  public void content(Slice part) {
    if (writer != null) {
      writer.content(part);
    }
  }

  @Override
  public void close(Label label) {
    declareNamespaces();
    if (writer != null) {
      writer.close(label);
      if (depth == rootDepth) {
        if (xml && label.kind() == NodeKind.ELEMENT) {
          out.write('\n');
        }
        writer = null;
        wanted = nextRoot();
      }
    }
    scope.leave(depth--);
  }

  /** A subtree's root declares all that is in scope, once its own declarations are known. */
  private void declareNamespaces() {
    if (owesNamespaces && writer != null) {
      owesNamespaces = false;
      scope.writeTo(writer);
    }
  }
}
