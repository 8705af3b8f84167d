package io.spinecut.tree.splice;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Lists in plans and reports: a count, and then the items. */
final class Lists {
  private Lists() {}

  static <T> void write(List<T> items, BiConsumer<T, ByteWriter> writer, ByteWriter out) {
    out.writeVarint(items.size());
    items.forEach(item -> writer.accept(item, out));
  }

  static <T> List<T> read(ByteReader in, Function<ByteReader, T> reader) {
    return Stream.generate(() -> reader.apply(in)).limit(in.readCount()).toList();
  }
}
