package io.spinecut.tree.range;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The elements or the attributes of one name, wherever they are.
 *
 * @param text null for all the names that aren't listed
 */
public record Name(boolean isAttribute, @Nullable String text) {
  public static final List<Name> OTHERS = List.of(new Name(false, null), new Name(true, null));

  /** What stands for it where it isn't listed. */
  public Name others() {
    return OTHERS.get(isAttribute ? 1 : 0);
  }

  void write(ByteWriter out) {
    out.writeVarint((isAttribute ? 1 : 0) | (text == null ? 2 : 0));
    if (text != null) {
      out.writeString(text);
    }
  }

  static Name read(ByteReader in) {
    int flags = in.readCount();
    return new Name((flags & 1) != 0, (flags & 2) != 0 ? null : in.readString());
  }
}
