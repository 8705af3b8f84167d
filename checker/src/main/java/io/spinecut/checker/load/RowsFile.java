package io.spinecut.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.spinecut.checker.model.Digest;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/** The file that a download makes, reply by reply. It is read as a user's program would read it. */
final class RowsFile {
  /** The command line writes the first three. */
  static final List<String> TABLE_FORMATS = List.of("csv", "jsonl", "arrow", "pages");

  static final String SUBTREES = "subtrees";

  private static final ObjectMapper JSON = new ObjectMapper();

  private final String format;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private int rows;

  RowsFile(String format) {
    this.format = format;
  }

  String format() {
    return format;
  }

  boolean isEmpty() {
    return bytes.size() == 0;
  }

  /** Returns how many {@code rows} that added, and the {@code digest} of all so far. */
  ObjectNode add(byte[] reply) {
    bytes.writeBytes(reply);
    try {
      List<List<String>> all = read();
      int added = all.size() - rows;
      rows = all.size();
      return JSON.createObjectNode().put("rows", added).put("digest", Digest.of(all));
    } catch (IOException | RuntimeException unreadable) {
      return JSON.createObjectNode().put("digest", unreadable.toString());
    }
  }

  private List<List<String>> read() throws IOException {
    return switch (format) {
      case "csv" -> lines().skip(1).map(line -> List.of(line.split(",", -1))).toList();
      case "jsonl" -> jsonLines().map(RowsFile::cells).toList();
      case "pages" ->
          jsonLines()
              .flatMap(page -> page.path("rows").valueStream())
              .map(RowsFile::cells)
              .toList();
      case "parquet" -> Parquet.read(bytes.toByteArray());
      case "arrow" -> arrow();
      default -> lines().map(line -> List.of(line.replaceFirst("^<t>(.*)</t>$", "$1"))).toList();
    };
  }

  private Stream<String> lines() {
    return bytes.toString(StandardCharsets.UTF_8).lines();
  }

  private Stream<JsonNode> jsonLines() throws IOException {
    return JSON
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(bytes.toByteArray())
        .readAll()
        .stream();
  }

  private static List<String> cells(JsonNode row) {
    return row.valueStream().map(JsonNode::asText).toList();
  }

  private List<List<String>> arrow() throws IOException {
    List<List<String>> all = new ArrayList<>();
    try (var memory = new RootAllocator();
        var reader = new ArrowStreamReader(new ByteArrayInputStream(bytes.toByteArray()), memory)) {
      VectorSchemaRoot batch = reader.getVectorSchemaRoot();
      while (reader.loadNextBatch()) {
        IntStream.range(0, batch.getRowCount())
            .mapToObj(row ->
                batch.getFieldVectors().stream()
                    .map(column -> String.valueOf(column.getObject(row)))
                    .toList())
            .forEach(all::add);
      }
    }
    return all;
  }
}
