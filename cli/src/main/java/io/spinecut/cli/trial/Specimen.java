package io.spinecut.cli.trial;

import io.spinecut.client.Answer;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.QueryRequest;
import io.spinecut.client.QueryResult;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.SpinecutException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A synthetic document under a name, and the right answers to its queries. It is thread-safe. */
public final class Specimen {
  public static final String WRONG_ANSWER = "WRONG_ANSWER";

  /** An acknowledged ingest. */
  public record Ingest(DocumentVersion version, long bytes, double seconds) {}

  /** A right answer, and how long the client waited for it. */
  public record Reply(QueryResult result, double millis) {}

  private final String name;
  private final SyntheticDocument document;
  private final @Nullable Path answers;
  private @Nullable Workload workload;

  public Specimen(String name, SyntheticDocument document) {
    this(name, document, null);
  }

  /** {@code answers} is a folder in which to keep them between runs. */
  public Specimen(String name, SyntheticDocument document, @Nullable Path answers) {
    this.answers = answers;
    this.name = name;
    this.document = document;
  }

  public String name() {
    return name;
  }

  public SyntheticDocument document() {
    return document;
  }

  /** The first call evaluates the queries sequentially, in a pass over the document. */
  public synchronized Workload workload() {
    if (workload == null) {
      workload = Workload.of(document, answers);
    }
    return workload;
  }

  /** Stores a new version straight from the generator. */
  public Ingest ingest(SpinecutClient client) {
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
    Source source = offset -> document.open(offset, threads);
    AtomicLong bytes = new AtomicLong();
    long start = System.nanoTime();
    DocumentVersion version =
        client.ingest(Upload.of(name, document.notation().toString(), source), bytes::set);
    return new Ingest(version, bytes.get(), (System.nanoTime() - start) / 1e9);
  }

  /** Runs a query, and throws {@link #WRONG_ANSWER} unless the answer is the expected one. */
  public Reply ask(SpinecutClient client, CheckedQuery query) {
    QueryRequest request = QueryRequest.of(name, query.text()).withLimit(CheckedQuery.ROWS);
    long start = System.nanoTime();
    QueryResult result = client.query(request);
    double millis = (System.nanoTime() - start) / 1e6;
    String answer = text(result.answer());
    if (!query.isAnsweredBy(answer)) {
      throw new SpinecutException(
          SpinecutException.Kind.INTERNAL,
          WRONG_ANSWER,
          "%s on %s gave %s, not %s".formatted(query.text(), document, answer, query.expected()));
    }
    return new Reply(result, millis);
  }

  private static String text(Answer answer) {
    return switch (answer) {
      case Answer.Scalar scalar -> scalar.text();
      case Answer.Table table ->
          table.rows().stream().map(Specimen::text).collect(Collectors.joining("\n"));
    };
  }

  private static String text(List<Answer.Cell> row) {
    return row.stream()
        .map(cell -> cell instanceof Answer.Scalar scalar ? scalar.text() : "#")
        .collect(Collectors.joining("\t"));
  }
}
