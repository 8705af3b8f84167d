package io.spinecut.query.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.spinecut.query.wire.Wire;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The values of a query's external variables, as bytes. Equal values give equal bytes, whatever the
 * order of the names and the spelling of the numbers, so an ID can be pinned to them.
 */
public final class Parameters {
  /** The most values of all parameters together. */
  public static final int MAX_VALUES = 200_000;

  /**
   * The most bytes of UTF-8 in their names and values, with numbers in plain notation, and {@link
   * Hexadecimal} strings counted as the bytes that they spell.
   */
  public static final int MAX_BYTES = 2_000_000;

  public static final Parameters NONE = new Parameters(new byte[0]);

  private static final int SHOWN_VALUES = 5;
  private static final int SHOWN_CHARACTERS = 60;

  private static final int STRING = 0;
  private static final int NUMBER = 1;
  private static final int BOOLEAN = 2;
  private static final int HEXADECIMAL = 3;

  private final byte[] bytes;

  private Parameters(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Each value is a string, a number, a Boolean, a collection of those, or null for none. */
  public static Parameters of(Map<String, ?> values) {
    try {
      return of(values, false);
    } catch (SpinecutException e) {
      // Values that fit as they are keep the bytes to which IDs in the ledger are pinned.
      return of(values, true);
    }
  }

  private static Parameters of(Map<String, ?> values, boolean packs) {
    var bytes = new ByteArrayOutputStream();
    var writer = new Writer(new DataOutputStream(bytes), packs);
    try {
      for (var entry : new TreeMap<>(values).entrySet()) {
        writer.write(entry.getKey(), entry.getValue());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Parameters(bytes.toByteArray());
  }

  /** Takes ownership of what {@link #bytes} once gave. */
  public static Parameters fromBytes(byte[] bytes) {
    return new Parameters(bytes);
  }

  /** The caller must not change them. */
  public byte[] bytes() {
    return bytes;
  }

  /** For a reader, by name: the first values of each, as a query would spell them. */
  public Map<String, String> abridged() {
    Map<String, String> all = new TreeMap<>();
    read()
        .forEach((name, values) -> {
          String first =
              values.stream().limit(SHOWN_VALUES).map(Parameters::abridged).collect(joining(", "));
          String rest = values.size() > SHOWN_VALUES ? ", … " + values.size() + " in all" : "";
          all.put(name, values.size() == 1 ? first : "(" + first + rest + ")");
        });
    return all;
  }

  /** By name, as {@link #of} takes them: one value by itself, and any other number as a list. */
  public Map<String, Object> values() {
    Map<String, Object> all = new TreeMap<>();
    read().forEach((name, items) -> all.put(name, items.size() == 1 ? items.getFirst() : items));
    return all;
  }

  private static String abridged(Object value) {
    String text = value instanceof BigDecimal number ? number.toPlainString() : value.toString();
    if (text.codePointCount(0, text.length()) > SHOWN_CHARACTERS) {
      text = text.substring(0, text.offsetByCodePoints(0, SHOWN_CHARACTERS)) + "…";
    }
    return switch (value) {
      case String _ -> '"' + text.replace("\"", "\"\"") + '"';
      case Boolean _ -> text + "()";
      default -> text;
    };
  }

  /** Each name's strings, decimals and Booleans. Reading a value reserves heap for it. */
  Map<String, List<Object>> read() {
    Map<String, List<Object>> all = new HashMap<>();
    try (var in = new DataInputStream(new ByteArrayInputStream(bytes))) {
      while (in.available() > 0) {
        List<Object> values = new ArrayList<>();
        all.put(Wire.readString(in), values);
        for (int left = Wire.readInt(in); left > 0; left--) {
          values.add(
              switch (in.readByte()) {
                case NUMBER -> new BigDecimal(Wire.readString(in));
                case BOOLEAN -> Boolean.valueOf(Wire.readString(in));
                case HEXADECIMAL -> Hexadecimal.ALL.get(in.readByte()).spell(Wire.readBytes(in));
                default -> Wire.readString(in);
              });
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return all;
  }

  private static final class Writer {
    private final DataOutputStream out;
    private final boolean packs;
    private long values;
    private long textBytes;

    Writer(DataOutputStream out, boolean packs) {
      this.packs = packs;
      this.out = out;
    }

    void write(String name, @Nullable Object value) throws IOException {
      Collection<?> items =
          value instanceof Collection<?> many ? many : value == null ? List.of() : List.of(value);
      values += Math.max(1, items.size());
      if (values > MAX_VALUES) {
        throw tooLarge(MAX_VALUES + " values");
      }
      writeText(name);
      Wire.writeLong(out, items.size());
      for (Object item : items) {
        switch (item) {
          case String text when packs && Hexadecimal.of(text) instanceof Hexadecimal form -> {
            out.writeByte(HEXADECIMAL);
            out.writeByte(Hexadecimal.ALL.indexOf(form));
            writeBytes(form.parse(text));
          }
          case String text -> writeItem(STRING, text);
          case Boolean truth -> writeItem(BOOLEAN, truth.toString());
          case Number number -> writeItem(NUMBER, plain(name, number));
          case null, default ->
              throw bad("$" + name + " must be a string, a number, a Boolean or a list of those");
        }
      }
    }

    private void writeItem(int type, String text) throws IOException {
      out.writeByte(type);
      writeText(text);
    }

    private void writeText(String text) throws IOException {
      byte[] encoded = text.getBytes(UTF_8);
      if (!new String(encoded, UTF_8).equals(text)) {
        throw bad("a parameter has half of a surrogate pair");
      }
      writeBytes(encoded);
    }

    private void writeBytes(byte[] value) throws IOException {
      textBytes += value.length;
      if (textBytes > MAX_BYTES) {
        throw tooLarge(MAX_BYTES + " bytes of names and values");
      }
      Wire.writeBytes(out, value);
    }

    private static String plain(String name, Number number) {
      BigDecimal value = new BigDecimal(number.toString());
      if (!Parser.hasFewDigits(value)) {
        throw SpinecutException.invalid("TOO_MANY_DIGITS", Parser.DIGITS_RULE + ", in $" + name);
      }
      return value.stripTrailingZeros().toPlainString();
    }

    private static SpinecutException tooLarge(String limit) {
      return SpinecutException.invalid(
          "PARAMETERS_TOO_LARGE", "a query's parameters have at most " + limit + " in all");
    }
  }

  static SpinecutException bad(String message) {
    return SpinecutException.invalid("BAD_PARAMETER", message);
  }
}
