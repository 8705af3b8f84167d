package io.spinecut.cluster.security;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who did what on this coordinator: one JSON object a line, and one file a day (UTC). */
public final class AuditLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final Path dir;
  private final InstantSource clock;
  private @Nullable LocalDate day;
  private @Nullable OutputStream out;
  private long failures;

  public AuditLog(Path dir, InstantSource clock) {
    this.dir = dir;
    this.clock = clock;
  }

  /** A line that can't be written is counted and logged; it doesn't fail the request. */
  public synchronized void record(Map<String, Object> fields) {
    Instant now = clock.instant();
    Map<String, Object> event = new LinkedHashMap<>();
    event.put("time", now.toString());
    event.putAll(fields);
    try {
      byte[] json = MAPPER.writeValueAsBytes(event);
      byte[] line = Arrays.copyOf(json, json.length + 1);
      line[json.length] = '\n';
      file(LocalDate.ofInstant(now, ZoneOffset.UTC)).write(line);
    } catch (IOException e) {
      failures++;
      LOG.error("cannot write the audit log in {}: {}", dir, e.toString());
    }
  }

  public synchronized long failures() {
    return failures;
  }

  private OutputStream file(LocalDate today) throws IOException {
    if (out == null || !today.equals(day)) {
      close();
      Files.createDirectories(
          dir, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      out = new FileOutputStream(dir.resolve(today + ".jsonl").toFile(), true);
      day = today;
    }
    return out;
  }

  @Override
  public synchronized void close() {
    try {
      if (out != null) {
        out.close();
      }
    } catch (IOException e) {
      LOG.error("cannot close the audit log in {}: {}", dir, e.toString());
    }
    out = null;
  }
}
