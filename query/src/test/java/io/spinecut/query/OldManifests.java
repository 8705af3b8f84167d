package io.spinecut.query;

import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.bits.Bytes;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.spine.Manifest;
import java.util.Arrays;

/** Manifests as releases wrote them that lacked the optional ends. */
public final class OldManifests {
  private OldManifests() {}

  static Manifest withoutRanges(Manifest manifest) {
    return without(new ByteWriter(), manifest);
  }

  /** It has no ranges either. */
  public static Manifest withoutForms(Manifest manifest) {
    ByteWriter forms = new ByteWriter();
    ((Census) manifest.profile()).writeAllForms(forms);
    return without(forms, manifest);
  }

  private static Manifest without(ByteWriter end, Manifest manifest) {
    manifest.ranges().write(end);
    byte[] whole = manifest.toBytes();
    byte[] bytes = Arrays.copyOf(whole, whole.length - end.size());
    Bytes.setInt(bytes, 0, Bytes.checksum(bytes, Integer.BYTES, bytes.length));
    return Manifest.fromBytes(bytes);
  }
}
