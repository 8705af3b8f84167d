package io.spinecut.formats.xml;

import io.spinecut.tree.DocumentVisitor;
import io.spinecut.tree.Slice;
import io.spinecut.tree.memory.Heap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The namespace declarations of the open elements. One that changes nothing takes no room. */
public final class NamespaceScope {
  private static final int CHANGE_BYTES = 200;

  private record Change(long depth, String name, @Nullable String before) {}

  private final Map<String, String> bindings = new LinkedHashMap<>();
  private final Deque<Change> changes = new ArrayDeque<>();

  public void declare(long depth, String name, String value) {
    String before = bindings.put(name, value);
    if (!value.equals(before)) {
      Heap.expect(CHANGE_BYTES + 2L * value.length());
      changes.addLast(new Change(depth, name, before));
    }
  }

  /** Ends the declarations of the element at this depth. */
  public void leave(long depth) {
    while (!changes.isEmpty() && changes.getLast().depth() == depth) {
      Change change = changes.removeLast();
      bindings.compute(change.name(), (_, _) -> change.before());
    }
  }

  public void writeTo(DocumentVisitor writer) {
    bindings.forEach((name, value) -> writer.namespace(name, Slice.of(value)));
  }
}
