package io.spinecut.checker.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** Writes events as JSON lines, after a line that names the format. Any thread may add to it. */
public final class History implements AutoCloseable {
  private static final String HEADER = "{\"format\":\"spinecut history\",\"version\":1}";
  private static final ObjectMapper JSON = new ObjectMapper();

  private final long originNanos = System.nanoTime();
  private final BufferedWriter out;

  public History(Path file) throws IOException {
    out = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    out.write(HEADER + "\n");
  }

  public static List<Event> read(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file);
    if (lines.isEmpty() || !lines.getFirst().equals(HEADER)) {
      throw new IOException(file + " is not a history that this release reads");
    }
    List<Event> events = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      events.add(JSON.readValue(line, Event.class));
    }
    return events;
  }

  /** Microseconds since the history began. No wall clock affects it. */
  public long now() {
    return (System.nanoTime() - originNanos) / 1_000;
  }

  public synchronized void add(Event event) {
    try {
      out.write(JSON.writeValueAsString(event) + "\n");
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds an observation, and returns {@code kept}. */
  public boolean observe(Promise promise, boolean kept, String detail) {
    add(new Event.Observation(promise, now(), kept, detail));
    return kept;
  }

  @Override
  public synchronized void close() throws IOException {
    out.close();
  }
}
