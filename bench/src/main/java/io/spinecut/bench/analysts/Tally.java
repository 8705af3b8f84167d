package io.spinecut.bench.analysts;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A number for each key, for more keys than fit in memory. The keys are split by hash, and a part
 * that is full moves to a compressed temporary file. A key is an integer, or else is known by its
 * text.
 */
final class Tally {
  private static final int PARTS = 2048;
  private static final int KEYS_A_PART = 1024;

  private final BinaryOperator<Long> combine;
  private final int keysAPart;
  private final List<Part> parts = Stream.generate(Part::new).limit(PARTS).toList();

  Tally(BinaryOperator<Long> combine, int keysAPart) {
    this.combine = combine;
    this.keysAPart = keysAPart;
  }

  /** Each key once, in no order, with its items' values combined. */
  static <T> Stream<Map.Entry<Object, Long>> of(
      Stream<T> items,
      Function<T, Object> key,
      ToLongFunction<T> value,
      BinaryOperator<Long> combine) {
    Tally tally = new Tally(combine, KEYS_A_PART);
    items.forEach(item -> tally.add(key.apply(item), value.applyAsLong(item)));
    return tally.drain();
  }

  /** Any thread may call it. */
  void add(Object key, long value) {
    Object plain =
        key instanceof Long || key instanceof Integer
            ? (Object) ((Number) key).longValue()
            : key.toString();
    parts.get((int) (Dice.hash(plain.hashCode()) % PARTS)).add(plain, value);
  }

  /** Read it to its end, which deletes the files. */
  Stream<Map.Entry<Object, Long>> drain() {
    return parts.parallelStream().flatMap(part -> part.drain().entrySet().stream());
  }

  private final class Part {
    private Map<Object, Long> held = new HashMap<>();
    private @Nullable Path file;
    private long written;

    synchronized void add(Object key, long value) {
      held.merge(key, value, combine);
      if (held.size() >= keysAPart) {
        try {
          spill();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }

    private void spill() throws IOException {
      if (file == null) {
        file = Files.createTempFile("spinecut-tally-", "");
      }
      try (var out =
          new DataOutputStream(
              new BufferedOutputStream(
                  new ZstdOutputStream(
                      Files.newOutputStream(file, StandardOpenOption.APPEND),
                      RecyclingBufferPool.INSTANCE,
                      1)))) {
        for (var entry : held.entrySet()) {
          out.writeBoolean(entry.getKey() instanceof Long);
          out.writeUTF(entry.getKey().toString());
          out.writeLong(entry.getValue());
        }
      }
      written += held.size();
      held.clear();
    }

    synchronized Map<Object, Long> drain() {
      Map<Object, Long> all = held;
      held = new HashMap<>();
      if (file != null) {
        try (var in =
            new DataInputStream(
                new BufferedInputStream(
                    new ZstdInputStream(
                        Files.newInputStream(file, StandardOpenOption.DELETE_ON_CLOSE))))) {
          for (; written > 0; written--) {
            Object key = in.readBoolean() ? Long.valueOf(in.readUTF()) : in.readUTF();
            all.merge(key, in.readLong(), combine);
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      return all;
    }
  }
}
