package io.spinecut.query.engine;

import io.spinecut.query.wire.Wire;
import io.spinecut.tree.Layout;
import io.spinecut.tree.spine.Manifest;
import java.io.DataInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of an earlier query's tasks, and those that this query leaves for the next. A task is
 * a pure function of its pass, its chunk's file and its input, and each output is known by a digest
 * of those three. So it may come from any query on any version, and after an append only the tasks
 * on new chunks have to run.
 */
public final class KeptOutputs {
  /** Any further outputs are dropped. */
  public static final int MAX_BYTES = 2 << 20;

  private static final int MAX_OUTPUT_BYTES = 4096;
  private static final int BYTES_BESIDE_AN_OUTPUT = 2 * Long.BYTES + 2;

  record Key(long high, long low) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(Key key, byte[] output) {}

  private final Manifest manifest;
  private final String segment;
  private final Map<Key, byte[]> earlier;
  private final List<Entry> later = new ArrayList<>();
  private final MessageDigest digest;
  private int bytes;
  private boolean isSpoiled;

  /**
   * @param segment the ID of the manifest's own
   * @param earlier what {@link #toBytes} gave in this revision of the engine, or nothing
   */
  public KeptOutputs(Manifest manifest, String segment, byte[] earlier) {
    this.manifest = manifest;
    this.segment = segment;
    this.earlier = earlier.length == 0 ? Map.of() : Wire.decode(earlier, KeptOutputs::read);
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Map<Key, byte[]> read(DataInput in) throws IOException {
    Map<Key, byte[]> outputs = new HashMap<>();
    for (int left = Wire.readInt(in); left > 0; left--) {
      outputs.put(new Key(in.readLong(), in.readLong()), Wire.readBytes(in));
    }
    return outputs;
  }

  /** What this query leaves, which may be nothing. */
  public byte[] toBytes() {
    if (isSpoiled || later.isEmpty()) {
      return new byte[0];
    }
    return Wire.encode(out -> {
      Wire.writeLong(out, later.size());
      for (Entry entry : later) {
        out.writeLong(entry.key.high);
        out.writeLong(entry.key.low);
        Wire.writeBytes(out, entry.output);
      }
    });
  }

  boolean isFor(Layout layout) {
    return manifest.equals(layout);
  }

  /** Stands for all that the tasks of a pass share. */
  byte[] digestOf(byte[] pass) {
    return digest.digest(pass);
  }

  Key keyOf(byte[] passDigest, int chunk, byte[] input) {
    Manifest.StoredChunk file = manifest.chunk(chunk).seenFromOutside(segment);
    byte[] name = file.segment().getBytes(StandardCharsets.UTF_8);
    digest.update(passDigest);
    digest.update(
        ByteBuffer.allocate(3 * Integer.BYTES + Long.BYTES)
            .putInt(name.length)
            .putInt(file.number())
            .putInt(file.checksum())
            .putLong(file.bytes())
            .array());
    digest.update(name);
    ByteBuffer whole = ByteBuffer.wrap(digest.digest(input));
    return new Key(whole.getLong(), whole.getLong());
  }

  byte @Nullable [] find(Key key) {
    return earlier.get(key);
  }

  boolean hasRoomFor(int length) {
    return length <= MAX_OUTPUT_BYTES && bytes + length + BYTES_BESIDE_AN_OUTPUT <= MAX_BYTES;
  }

  void add(Key key, byte[] output) {
    bytes += output.length + BYTES_BESIDE_AN_OUTPUT;
    later.add(new Entry(key, output));
  }

  /** Keeps nothing, since some output names a node at fault, whose position may change. */
  void spoil() {
    isSpoiled = true;
  }
}
