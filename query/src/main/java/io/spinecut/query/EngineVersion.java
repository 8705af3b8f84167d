package io.spinecut.query;

import io.spinecut.query.wire.Wire;
import java.io.DataInput;
import java.io.IOException;

/** Only the engine that planned a query can run its tasks. */
public final class EngineVersion {
  private EngineVersion() {}

  public static int own() {
    return Recipe.engine();
  }

  /**
   * That of a superstep, from its shared bytes. In every release those begin with the length of the
   * recipe, which begins with this. Unreadable bytes are left for this engine to refuse.
   */
  public static int of(byte[] shared) {
    DataInput in = Wire.reader(shared);
    try {
      var _ = Wire.readLong(in);
      return (int) Wire.readLong(in);
    } catch (IOException tooShort) {
      return own();
    }
  }
}
