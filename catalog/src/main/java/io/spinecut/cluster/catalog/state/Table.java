package io.spinecut.cluster.catalog.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;

/**
 * The records of one kind in a store. A key is the table's name and then the record's key parts,
 * each ended by a zero byte, which {@link Limits} keeps out of names.
 */
final class Table<T extends MessageLite> {
  static final int PAGE_RECORDS = 1_000;

  private final Store store;
  private final String name;
  private final Parser<T> parser;

  Table(Store store, String name, Parser<T> parser) {
    this.store = store;
    this.name = name;
    this.parser = parser;
  }

  /** A key part that sorts as the number does, for numbers that are not negative. */
  static String ordered(long number) {
    String digits = Long.toString(number);
    return "0".repeat(19 - digits.length()) + digits;
  }

  Optional<T> get(String... key) {
    return Optional.ofNullable(store.get(key(key))).map(this::parse);
  }

  T put(T value, String... key) {
    store.put(key(key), value.toByteString());
    return value;
  }

  void delete(String... key) {
    store.delete(key(key));
  }

  /** The records whose keys start with these parts, in key order. */
  List<T> values(String... prefix) {
    return first(Integer.MAX_VALUE, prefix);
  }

  List<T> first(int limit, String... prefix) {
    List<T> values = new ArrayList<>();
    scanFrom("", (_, value) -> values.add(value) && values.size() < limit, prefix);
    return values;
  }

  Optional<T> last(String... prefix) {
    return Optional.ofNullable(store.last(key(prefix))).map(this::parse);
  }

  /** As much of {@link #values} as a command asks for. Its result is told where to go on. */
  List<T> page(Command list, Result.Builder result, String... prefix) {
    return list.hasAfter() ? pageAfter(list.getAfter(), result, prefix) : values(prefix);
  }

  /** The result is told the last key part of the page's last record, if more may follow. */
  List<T> pageAfter(String after, Result.Builder result, String... prefix) {
    List<T> values = new ArrayList<>();
    store.scan(
        key(prefix),
        key(prefix).concat(ByteString.copyFromUtf8(after + '\1')),
        (key, value) -> {
          values.add(parse(value));
          if (values.size() == PAGE_RECORDS) {
            result.setNext(lastPart(key));
          }
          return values.size() < PAGE_RECORDS;
        });
    return values;
  }

  /** Reads the whole table, and sums something over the records that share a first key part. */
  Map<String, Long> sums(ToLongFunction<T> term) {
    Map<String, Long> sums = new HashMap<>();
    store.scan(
        key(),
        key(),
        (key, value) -> {
          sums.merge(
              key.toStringUtf8().split("\0", 3)[1], term.applyAsLong(parse(value)), Long::sum);
          return true;
        });
    return sums;
  }

  /**
   * Visits the records under a prefix whose next key part is {@code first} or later, each with its
   * last key part, until the visitor returns false.
   */
  void scanFrom(String first, BiPredicate<String, T> visitor, String... prefix) {
    store.scan(
        key(prefix),
        key(prefix).concat(ByteString.copyFromUtf8(first)),
        (key, value) -> visitor.test(lastPart(key), parse(value)));
  }

  /**
   * Visits the records after a key, each with its own, until the visitor returns false. A key is
   * given as its parts with zero bytes between them.
   */
  void scanAfter(String after, BiPredicate<String, T> visitor) {
    store.scan(
        key(),
        key().concat(ByteString.copyFromUtf8(after + '\1')),
        (key, value) ->
            visitor.test(key.substring(key().size(), key.size() - 1).toStringUtf8(), parse(value)));
  }

  /** The record without a key, if this entry of a store is that. */
  Optional<T> in(ByteString key, ByteString value) {
    return key.equals(key()) ? Optional.of(parse(value)) : Optional.empty();
  }

  private ByteString key(String... parts) {
    StringBuilder key = new StringBuilder(name).append('\0');
    for (String part : parts) {
      key.append(part).append('\0');
    }
    return ByteString.copyFromUtf8(key.toString());
  }

  private static String lastPart(ByteString key) {
    String text = key.toStringUtf8();
    return text.substring(text.lastIndexOf('\0', text.length() - 2) + 1, text.length() - 1);
  }

  private T parse(ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("A record of the catalog's " + name + " is damaged", e);
    }
  }
}
