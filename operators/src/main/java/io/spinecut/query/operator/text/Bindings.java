package io.spinecut.query.operator.text;

import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Recording;
import io.spinecut.tree.memory.Heap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The namespaces that some nested elements declare, in the order of their names' first use.
 *
 * @param areTooMany whether they are past a limit on their size, and so have been dropped
 */
record Bindings(Map<String, Binding> byName, boolean areTooMany) {
  static final Bindings NONE = new Bindings(Map.of(), false);

  private static final Bindings TOO_MANY = new Bindings(Map.of(), true);
  private static final int BINDING_BYTES = 100;

  /** It counts as the longest that its name has had, so that no cut decides what is too many. */
  record Binding(String namespace, int longest) {
    Binding then(Binding inner) {
      return new Binding(inner.namespace, Math.max(longest, inner.longest));
    }
  }

  static Bindings of(Map<String, String> declarations) {
    Map<String, Binding> all = new LinkedHashMap<>();
    declarations.forEach((name, value) -> all.put(name, new Binding(value, value.length())));
    return new Bindings(all, false);
  }

  /** Those that are in scope inside all of these, of which the outermost comes first. */
  static Bindings nested(List<Bindings> levels, int mostChars) {
    Map<String, Binding> all = new LinkedHashMap<>();
    for (Bindings level : levels) {
      if (level.areTooMany) {
        return TOO_MANY;
      }
      level.byName.forEach((name, binding) -> all.merge(name, binding, Binding::then));
    }
    Heap.expect((long) BINDING_BYTES * all.size());
    long chars =
        all.entrySet().stream().mapToLong(it -> it.getKey().length() + it.getValue().longest).sum();
    return chars > mostChars ? TOO_MANY : new Bindings(all, false);
  }

  /** As a {@link Recording}, whose text has over {@code mostChars} if they are too many. */
  byte[] recorded(int mostChars) {
    var recording = new Recording();
    byName.forEach((name, binding) -> recording.declare(name, binding.namespace));
    if (areTooMany) {
      recording.declare("xmlns", " ".repeat(mostChars));
    }
    return recording.take();
  }

  void write(DataOutput out) throws IOException {
    out.writeBoolean(areTooMany);
    Wire.writeLong(out, byName.size());
    for (Map.Entry<String, Binding> entry : byName.entrySet()) {
      Wire.writeString(out, entry.getKey());
      Wire.writeString(out, entry.getValue().namespace);
      Wire.writeLong(out, entry.getValue().longest);
    }
  }

  static Bindings read(DataInput in) throws IOException {
    boolean areTooMany = in.readBoolean();
    Map<String, Binding> all = new LinkedHashMap<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      all.put(Wire.readString(in), new Binding(Wire.readString(in), Wire.readInt(in)));
    }
    return new Bindings(all, areTooMany);
  }
}
