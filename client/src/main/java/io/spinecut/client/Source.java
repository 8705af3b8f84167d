package io.spinecut.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The bytes of a document to ingest. */
public interface Source {
  /** The bytes from {@code offset} on. It is called once, unless the source is repeatable. */
  InputStream open(long offset) throws IOException;

  /** Whether it gives the same bytes each time it is opened, so that an upload can be retried. */
  default boolean repeatable() {
    return true;
  }

  default OptionalLong size() {
    return OptionalLong.empty();
  }

  /**
   * For a source that is computed: a text that determines every byte, such as a generator's
   * settings. Several uploaders then compare that, and none has to read all of the source.
   */
  default Optional<String> recipe() {
    return Optional.empty();
  }

  /**
   * Whether a failure to read it shows that it can never be stored. Its upload is then given up,
   * and not kept to be resumed.
   */
  default boolean isHopeless(RuntimeException failure) {
    return failure instanceof ApiException refusal && refusal.code().equals("SOURCE_CHANGED");
  }

  /**
   * For a source that leaves out malformed lines by itself: the report to keep with the version, as
   * {@link DocumentVersion#skippedLines} gives it. It is asked once all of the source has been
   * read.
   */
  default JsonObject skippedLines() {
    return JsonObject.EMPTY;
  }

  /**
   * Files of one format, compressed or not, that make one version under the first one's root.
   * {@link TableFiles} says which are left out or refused.
   */
  static Source of(List<Path> files) throws IOException {
    return new FormSource(files);
  }

  /**
   * A file, or a named pipe. An upload sends the file that has this path when it begins, and fails
   * with {@code SOURCE_CHANGED} if that file is written to meanwhile.
   */
  static Source of(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder");
    }
    return Files.isRegularFile(file) ? new FileSource(file) : of(Files.newInputStream(file));
  }

  /** A stream that can be read once. */
  static Source of(InputStream stream) {
    return new StreamSource(stream);
  }

  /**
   * Files that the workers fetch, each given as {@code s3://BUCKET/GLOB} or {@code
   * https://HOST/PATH}. If the upload's format is empty, their names decide it.
   */
  static Source at(String... urls) {
    return new RemoteSource(List.of(urls));
  }
}
