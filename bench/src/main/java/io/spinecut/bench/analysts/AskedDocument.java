package io.spinecut.bench.analysts;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QuerySet;
import io.spinecut.synthetic.BlockText;
import io.spinecut.synthetic.GeneratedDocument;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.SeekableText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A document of a set in a busy hour. Whatever takes a pass over it, its answers and its blocks'
 * offsets, is kept in one file, so that no uploader and no later run repeats the pass. Files of
 * that name in subfolders are read too, so that machines can share the passes.
 */
public final class AskedDocument implements GeneratedDocument {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Each further text of a question costs a pass over the records. */
  private static final int DRAWS = 3;

  private final Document<?> document;
  private final boolean joins;
  private final @Nullable Path file;
  private final ObjectNode known = MAPPER.createObjectNode();

  private AskedDocument(Document<?> document, boolean joins, @Nullable Path folder)
      throws IOException {
    this.document = document;
    this.joins = joins;
    file =
        folder == null ? null : Files.createDirectories(folder).resolve(document.label() + ".json");
    if (folder != null) {
      try (var files = Files.walk(folder)) {
        for (Path share : files.filter(path -> path.endsWith(label() + ".json")).toList()) {
          known.setAll(MAPPER.readValue(share.toFile(), ObjectNode.class));
        }
      }
    }
  }

  /** The sets' documents, the most popular first. Sizes fall by ratio to a quarter of its size. */
  public static List<AskedDocument> of(
      List<Integer> sets, long largest, long seed, boolean joins, @Nullable Path folder)
      throws IOException {
    List<AskedDocument> documents = new ArrayList<>();
    for (int set : sets) {
      for (int i = 0; i < Sets.DOCUMENTS_A_SET; i++) {
        double share =
            StrictMath.pow(0.25, documents.size() / (sets.size() * Sets.DOCUMENTS_A_SET - 1.0));
        documents.add(
            new AskedDocument(
                Sets.documents(set, seed, Math.round((double) largest * share)).get(i),
                joins,
                folder));
      }
    }
    return documents;
  }

  /** Works out those answers that the file lacks. */
  public QuerySet queries() {
    var queries = new RankedQuestions();
    for (Question question : questions()) {
      queries.add(kind() + "/" + question.name(), question.query(), answer(question));
    }
    return queries;
  }

  /** For each text of a question, the pass that keeps its answer. */
  public List<Runnable> passes() {
    Map<String, Runnable> passes = new LinkedHashMap<>();
    questions().forEach(question -> passes.put(question.query(), () -> answer(question)));
    return List.copyOf(passes.values());
  }

  private List<Question> questions() {
    return IntStream.range(0, DRAWS)
        .boxed()
        .flatMap(draw -> document.questions(draw).stream())
        .filter(question -> joins || !question.isJoin())
        .toList();
  }

  private String answer(Question question) {
    return kept(question.query(), String.class, () -> firstRows(question));
  }

  private static String firstRows(Question question) {
    return question.expected().get().stream()
        .limit(CheckedQuery.ROWS)
        .map(row -> row.replace(" | ", "\t"))
        .collect(Collectors.joining("\n"));
  }

  @Override
  public SeekableText seekable() {
    return text().startingAt(kept("offsets", long[].class, text()::starts));
  }

  private synchronized <T> T kept(String key, Class<T> type, Supplier<T> pass) {
    try {
      if (!known.has(key)) {
        known.set(key, MAPPER.valueToTree(pass.get()));
        if (file != null) {
          Path draft =
              file.resolveSibling(file.getFileName() + "." + ProcessHandle.current().pid());
          MAPPER.writeValue(draft.toFile(), known);
          Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        }
      }
      return MAPPER.treeToValue(known.get(key), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Notation notation() {
    return document.notation();
  }

  @Override
  public String kind() {
    return document.kind();
  }

  @Override
  public String label() {
    return document.label();
  }

  @Override
  public BlockText text() {
    return document.text();
  }
}
