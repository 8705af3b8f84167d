package io.spinecut.formats.json;

import static io.spinecut.formats.json.JsonScalars.SYNTAX;
import static io.spinecut.formats.json.JsonScalars.expected;
import static io.spinecut.formats.json.JsonSkimmer.AFTER_OPEN;
import static io.spinecut.formats.json.JsonSkimmer.AFTER_VALUE;
import static io.spinecut.formats.json.JsonSkimmer.AT_TOP;
import static io.spinecut.formats.json.JsonSkimmer.IN_STRING;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Malformed;
import io.spinecut.formats.source.SourceError;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.formats.source.Tokenizer;
import io.spinecut.formats.source.Utf8;
import io.spinecut.tree.JsonType;
import io.spinecut.tree.Mismatch;
import io.spinecut.tree.NodeKind;
import io.spinecut.tree.Slice;
import io.spinecut.tree.TokenSink;
import java.nio.charset.Charset;
import java.util.Arrays;

/**
 * Tokenizes a slice of JSON or JSON Lines.
 *
 * <p>A slice doesn't know whether a container opened before it is an object or an array. So every
 * entry is read for what it looks like, a member or an item, and then held against its container.
 * The first entry or closing bracket of an outer container becomes an assumption that sealing
 * checks, and fails with the same words at the same byte as it would have here.
 */
public final class JsonTokenizer extends Tokenizer {
  private static final String MISMATCH = "MISMATCHED_BRACKET";
  private static final byte[] ROOT = Arrays.copyOf("json".getBytes(UTF_8), Bytes.PADDING);
  private static final byte[] ITEM = Arrays.copyOf("_".getBytes(UTF_8), Bytes.PADDING);

  /** The type of the value that each byte starts. */
  private static final JsonType[] TYPES = new JsonType[256];

  static {
    Arrays.fill(TYPES, JsonType.NONE);
    Arrays.fill(TYPES, '0', '9' + 1, JsonType.NUMBER);
    TYPES['-'] = JsonType.NUMBER;
    TYPES['"'] = JsonType.STRING;
    TYPES['{'] = JsonType.OBJECT;
    TYPES['['] = JsonType.ARRAY;
    TYPES['t'] = JsonType.BOOLEAN;
    TYPES['f'] = JsonType.BOOLEAN;
    TYPES['n'] = JsonType.NULL;
  }

  private final byte[] in;
  private final int end;
  private final boolean lines;
  private int state;

  /** The type of the innermost container; NONE for an outer one that has shown nothing yet. */
  private JsonType container = JsonType.NONE;

  private JsonType assumed = JsonType.NONE;
  private int assumedAt;

  public JsonTokenizer(SourceSlice slice, Charset charset, boolean lines, TokenSink sink) {
    super(slice, charset, sink);
    this.lines = lines;
    in = slice.bytes();
    end = slice.end();
    state = slice.from().state();
  }

  /** Words what sealing found just as a mismatch within one slice is worded. */
  public static SourceError explain(Mismatch mismatch) {
    return new SourceError(
        MISMATCH, mismatch.offset(), mismatch.line(), mismatchCause(mismatch.open().type()));
  }

  private static String mismatchCause(JsonType open) {
    return open == JsonType.OBJECT
        ? "an object is open, which takes members (a quoted key of at most 16 KiB, ':' and a value)"
            + " and ends with '}'"
        : "an array is open, which takes values without keys and ends with ']'";
  }

  @Override
  protected void tokenize() {
    int at = slice.start();
    if (slice.isFirst()) {
      at += Utf8.markLength(in, at);
      if (lines) {
        sink.openElement(ROOT, 0, 4, JsonType.ARRAY);
      }
      at = atTop(at);
    } else if (state == IN_STRING) {
      pending.resume(NodeKind.TEXT);
      at = restOfString(at);
    }
    try {
      while (at < end) {
        at = depth() > 0 ? inContainer(at) : atTop(at);
      }
    } finally {
      if (assumed != JsonType.NONE) {
        locator.moveTo(assumedAt);
        sink.requireOuter(assumed, locator.offset(), locator.line());
      }
    }
    if (slice.isLast()) {
      // An empty file is more likely a failed export than JSON Lines with no lines.
      if (depth() != 0 || (state == AT_TOP && !lines) || slice.to().offset() == 0) {
        String cause = depth() == 0 ? "without a value" : "with brackets still open: " + depth();
        throw new Malformed(end, "TRUNCATED", "the input ends " + cause);
      }
      if (lines) {
        closeImplied(NodeKind.ELEMENT, JsonType.ARRAY);
      }
    }
  }

  private int atTop(int from) {
    int at = from;
    for (; at < end && Bytes.isSpace(in[at]); at++) {
      if (lines && in[at] == '\n') {
        state = AT_TOP;
        return at + 1;
      }
    }
    checkSpace(from, at);
    if (at == end && slice.isLast()) {
      return at;
    }
    if (state != AT_TOP) {
      String hint = "; if the file has one value on each line, give --format jsonl";
      Malformed failure =
          expected(in, at, lines ? "a line feed after the value" : "the end of the input");
      throw lines ? failure : new Malformed(at, SYNTAX, failure.reason() + hint);
    }
    return lines ? value(ITEM, 0, 1, at) : value(ROOT, 0, 4, at);
  }

  /** Reads entries and closing brackets until the slice ends or nothing is open. */
  private int inContainer(int from) {
    int at = from;
    do {
      at = skipSpace(at);
      byte next = in[at];
      if (at >= end && (next != ',' || state == AFTER_VALUE)) {
        break;
      }
      if ((next | 0x20) == '}') {
        close(next == '}' ? JsonType.OBJECT : JsonType.ARRAY, at++);
        if (opened == 0 && depth() <= 0) {
          break;
        }
        continue;
      }
      if (state == AFTER_VALUE) {
        if (next != ',') {
          throw expected(in, at, "',' or a closing bracket");
        }
        at = skipSpace(at + 1);
      }
      at = in[at] == '"' ? entryWithString(at) : item(at);
    } while (at < end);
    return at;
  }

  private int item(int at) {
    if (typeOf(in[at]) == JsonType.NONE) {
      throw notAValue(at, "a quoted key or a value");
    }
    require(JsonType.ARRAY, at);
    return value(ITEM, 0, 1, at);
  }

  /** Reads an entry that starts with a string, which is a key if a colon follows. */
  private int entryWithString(int quote) {
    int close = JsonScalars.plainEnd(in, quote + 1);
    if (in[close] == '"' && in[close + 1] == ':' && close - quote <= Limits.NAME_BYTES) {
      require(JsonType.OBJECT, quote);
      return value(in, quote + 1, close, skipSpace(close + 2));
    }
    return entryWithOtherString(quote);
  }

  private int entryWithOtherString(int quote) {
    int limit = quote + Limits.NAME_BYTES;
    int close = JsonScalars.decode(in, quote + 1, limit, pending);
    if (close <= limit && in[close] == '"') {
      int next = skipSpace(close + 1);
      if (in[next] == ':') {
        require(JsonType.OBJECT, quote);
        Slice decoded = pending.whole();
        byte[] key = decoded.bytes();
        int keyStart = decoded.start();
        int keyEnd = decoded.end();
        pending.discard();
        return value(key, keyStart, keyEnd, skipSpace(next + 1));
      }
      if (next >= end && slice.isLast()) {
        throw expected(in, next, "more");
      }
    }
    require(JsonType.ARRAY, quote);
    sink.openElement(ITEM, 0, 1, JsonType.STRING);
    return restOfString(close);
  }

  private int value(byte[] name, int nameStart, int nameEnd, int at) {
    byte first = in[at];
    JsonType type = typeOf(first);
    if (type == JsonType.NONE) {
      throw notAValue(at, "a value");
    }
    if ((first | 0x20) == '{') {
      sink.openElement(name, nameStart, nameEnd, type);
      container = type;
      opened++;
      state = AFTER_OPEN;
      return at + 1;
    }
    int start = at;
    int stop;
    int next;
    if (first == '"') {
      stop = JsonScalars.plainEnd(in, ++start);
      if (in[stop] != '"' || stop >= end) {
        sink.openElement(name, nameStart, nameEnd, type);
        return restOfString(start);
      }
      next = stop + 1;
    } else if (first <= '9') {
      next = JsonScalars.numberEnd(in, at);
      stop = next;
    } else {
      next =
          JsonScalars.literalEnd(in, at, first == 't' ? "true" : first == 'f' ? "false" : "null");
      stop = first == 'n' ? start : next;
    }
    sink.leafElement(name, nameStart, nameEnd, type, in, start, stop);
    state = AFTER_VALUE;
    return next;
  }

  private Malformed notAValue(int at, String wanted) {
    String hint =
        switch (in[at]) {
          case '/', '#' -> "; JSON has no comments";
          case 'N', 'I' -> "; JSON has no NaN, Infinity or None";
          case '\'' -> "; JSON strings take double quotes";
          case ']', '}' -> "; a value is missing, or the last comma is one too many";
          default -> "";
        };
    return new Malformed(at, SYNTAX, expected(in, at, wanted).reason() + hint);
  }

  private static JsonType typeOf(byte first) {
    return TYPES[first & 0xff];
  }

  /** Reads on in a string whose element is open, to its end or the slice's. */
  private int restOfString(int from) {
    int close = JsonScalars.decode(in, from, end, pending);
    if (close < end) {
      pending.finish();
      closeImplied(NodeKind.ELEMENT, JsonType.STRING);
      state = AFTER_VALUE;
      return close + 1;
    }
    if (slice.isLast()) {
      throw new Malformed(end, "TRUNCATED", "the input ends inside a string");
    }
    pending.suspend();
    return end;
  }

  /** Holds an entry or a closing bracket against the innermost container. */
  private void require(JsonType type, int at) {
    if (container != type) {
      assume(type, at);
    }
  }

  private void assume(JsonType type, int at) {
    if (container != JsonType.NONE) {
      throw new Malformed(at, MISMATCH, mismatchCause(container));
    }
    container = type;
    assumed = type;
    assumedAt = at;
  }

  private void close(JsonType type, int at) {
    require(type, at);
    if (opened > 0) {
      sink.closeNode();
      container = --opened > 0 ? sink.innermostType() : assumed;
    } else {
      locator.moveTo(assumedAt);
      sink.closeOuter(NodeKind.ELEMENT, type, ITEM, 0, 0, locator.offset(), locator.line());
      closedOuter++;
      container = JsonType.NONE;
      assumed = JsonType.NONE;
    }
    state = AFTER_VALUE;
  }

  /** Passes over white space inside a container. */
  private int skipSpace(int from) {
    return in[from] > ' ' ? from : skipSomeSpace(from);
  }

  private int skipSomeSpace(int from) {
    int at = Bytes.skipSpace(in, from);
    checkSpace(from, at);
    int lineFeed = lines ? Bytes.indexOf(in, from, at, '\n') : at;
    if (lineFeed < at) {
      throw new Malformed(
          lineFeed,
          SYNTAX,
          "the line ends inside a value; if the file is one JSON text, give --format json");
    }
    return at;
  }

  private static void checkSpace(int from, int to) {
    if (to - from > Limits.JSON_SPACE_BYTES) {
      throw new Malformed(from, "TOO_LONG", "more than 4 MiB of white space in a row");
    }
  }
}
