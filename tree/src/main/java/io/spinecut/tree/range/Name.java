package io.spinecut.tree.range;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The elements or the attributes of one name, wherever they are.
 *
 * @param text null for all the names that aren't listed
 * @param isNearTop whether it stands only for the values on a tile's roots and their children, such
 *     as a record's own {@code created_at} and not its author's
 */
public record Name(boolean isAttribute, @Nullable String text, boolean isNearTop) {
  public static final List<Name> OTHERS = List.of(new Name(false, null), new Name(true, null));

  public Name(boolean isAttribute, @Nullable String text) {
    this(isAttribute, text, false);
  }

  public Name nearTop() {
    return new Name(isAttribute, text, true);
  }

  /** What stands for it where it isn't listed. */
  Name wider() {
    return isNearTop ? new Name(isAttribute, text) : OTHERS.get(isAttribute ? 1 : 0);
  }

  void write(ByteWriter out) {
    out.writeVarint((isAttribute ? 1 : 0) | (text == null ? 2 : 0) | (isNearTop ? 4 : 0));
    if (text != null) {
      out.writeString(text);
    }
  }

  static Name read(ByteReader in) {
    int flags = in.readCount();
    return new Name((flags & 1) != 0, (flags & 2) != 0 ? null : in.readString(), (flags & 4) != 0);
  }
}
