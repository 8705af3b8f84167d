package io.spinecut.client;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Every row of a query's table, which the cluster has stored. They are fetched in ranges, several
 * at a time and from any coordinator. A range is handed on only when it is whole, and is fetched
 * again if it breaks off, so no failure repeats or drops a row.
 */
public final class StoredRows {
  private static final int RANGES_AHEAD = 4;

  /**
   * {@code type} is one of those in docs/reference/results.md, and {@code nodes} says if a cell is
   * one.
   */
  public record Column(String name, String type, boolean nodes) {}

  /** Takes the parts of a download in order. */
  public interface Receiver<T> {
    void accept(T part) throws IOException;
  }

  private final Transport transport;
  private final JsonObject json;
  private final boolean whole;

  StoredRows(Transport transport, JsonObject json, boolean whole) {
    this.transport = transport;
    this.json = json;
    this.whole = whole;
  }

  public String id() {
    return json.text("id");
  }

  public long version() {
    return json.number("version");
  }

  public long count() {
    return json.number("rows");
  }

  public List<Column> columns() {
    return json.objects("columns").stream()
        .map(column -> new Column(column.text("name"), column.text("type"), column.flag("nodes")))
        .toList();
  }

  /** Writes them all as one file. */
  public void download(RowFormat format, OutputStream out) throws IOException {
    download(format, 0, Long.MAX_VALUE, out);
  }

  /** Writes up to {@code limit} of them from {@code offset} on, as one file. */
  public void download(RowFormat format, long offset, long limit, OutputStream out)
      throws IOException {
    forEachRange(format.name().toLowerCase(Locale.ROOT), offset, limit, out::write);
  }

  /** Hands the same over in parts of whole rows, in any format that the API has. */
  public void forEachRange(String format, long offset, long limit, Receiver<byte[]> receiver)
      throws IOException {
    fetch(format, offset, limit, bytes -> bytes, receiver);
  }

  /** Hands them all over in order, a page at a time. */
  public void forEachPage(Consumer<Answer.Table> reader) {
    forEachPage(0, Long.MAX_VALUE, reader);
  }

  /** The same for up to {@code limit} of them from {@code offset} on. */
  public void forEachPage(long offset, long limit, Consumer<Answer.Table> reader) {
    try {
      fetch("pages", offset, limit, StoredRows::pages, pages -> pages.forEach(reader));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Answer.Table> pages(byte[] lines) {
    List<Answer.Table> pages = new ArrayList<>();
    try {
      for (int start = 0, at = 0; at < lines.length; at++) {
        if (lines[at] == '\n') {
          pages.add(Answer.table(JsonObject.parse(Arrays.copyOfRange(lines, start, at))));
          start = at + 1;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return pages;
  }

  private <T> void fetch(
      String format, long offset, long limit, Function<byte[], T> decode, Receiver<T> receiver)
      throws IOException {
    long end = offset + Math.clamp(count() - offset, 0, limit);
    List<Long> cuts = new ArrayList<>(List.of(offset));
    json.list("ranges").stream()
        .map(start -> ((Number) start).longValue())
        .filter(start -> start > offset && start < end && !format.equals("parquet"))
        .forEach(cuts::add);
    cuts.add(end);
    Queue<CompletableFuture<T>> started = new ArrayDeque<>();
    for (int next = 1; next < cuts.size() || !started.isEmpty(); ) {
      for (; next < cuts.size() && started.size() < RANGES_AHEAD; next++) {
        Request range =
            new Request("GET", "queries", id(), "rows")
                .parameter("format", format)
                .parameter("offset", cuts.get(next - 1))
                .parameter("limit", cuts.get(next) - cuts.get(next - 1))
                .parameter("heading", next == 1)
                .parameter("whole", whole);
        started.add(transport.startFetching(range).thenApply(decode));
      }
      receiver.accept(join(started.remove()));
    }
  }

  private static <T> T join(CompletableFuture<T> part) {
    try {
      return part.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
