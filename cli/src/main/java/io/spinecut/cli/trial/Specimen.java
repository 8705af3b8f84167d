package io.spinecut.cli.trial;

import io.spinecut.client.Answer;
import io.spinecut.client.DocumentVersion;
import io.spinecut.client.Parts;
import io.spinecut.client.QueryRequest;
import io.spinecut.client.QueryResult;
import io.spinecut.client.Source;
import io.spinecut.client.SpinecutClient;
import io.spinecut.client.Upload;
import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QuerySet;
import io.spinecut.reference.workload.Workload;
import io.spinecut.synthetic.GeneratedDocument;
import io.spinecut.synthetic.SeekableText;
import io.spinecut.synthetic.SyntheticDocument;
import io.spinecut.tree.error.SpinecutException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A generated document under a name, and the right answers to its queries. It is thread-safe. */
public final class Specimen {
  public static final String WRONG_ANSWER = "WRONG_ANSWER";

  /** An acknowledged ingest. */
  public record Ingest(DocumentVersion version, long bytes, double seconds) {}

  /** A right answer, and how long the client waited for it. */
  public record Reply(QueryResult result, double millis) {}

  private final String name;
  private final GeneratedDocument document;
  private final Supplier<QuerySet> answers;
  private @Nullable QuerySet workload;
  private @Nullable SeekableText seekable;

  public Specimen(String name, SyntheticDocument document) {
    this(name, document, () -> Workload.of(document));
  }

  public Specimen(String name, GeneratedDocument document, Supplier<QuerySet> answers) {
    this.answers = answers;
    this.name = name;
    this.document = document;
  }

  public String name() {
    return name;
  }

  public GeneratedDocument document() {
    return document;
  }

  /** The first call works out the answers. */
  public synchronized QuerySet workload() {
    if (workload == null) {
      workload = answers.get();
    }
    return workload;
  }

  /** Stores a new version straight from the generator, as a stream of unknown length. */
  public Ingest ingest(SpinecutClient client) {
    return ingest(client, upload(offset -> document.open(offset, threads(1))));
  }

  /**
   * An upload that knows its size, and so can be split. The first may take a pass over the text.
   */
  public synchronized Upload uploadInParts(Parts parts) {
    if (seekable == null) {
      seekable = document.seekable();
    }
    SeekableText text = seekable;
    Source source =
        new Source() {
          @Override
          public InputStream open(long offset) {
            return text.open(offset, threads(parts.connections()));
          }

          @Override
          public OptionalLong size() {
            return OptionalLong.of(text.size());
          }

          @Override
          public Optional<String> recipe() {
            return Optional.of(document.label());
          }
        };
    return upload(source).withParts(parts);
  }

  private Upload upload(Source source) {
    return Upload.of(name, document.notation().toString(), source);
  }

  private static int threads(int connections) {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 2 / connections, 1, 8);
  }

  public static Ingest ingest(SpinecutClient client, Upload upload) {
    AtomicLong bytes = new AtomicLong();
    long start = System.nanoTime();
    DocumentVersion version = client.ingest(upload, bytes::set);
    return new Ingest(version, bytes.get(), (System.nanoTime() - start) / 1e9);
  }

  /**
   * Runs a query without reuse, and throws {@link #WRONG_ANSWER} unless the answer is the expected
   * one.
   */
  public Reply ask(SpinecutClient client, CheckedQuery query) {
    return ask(client, query, false);
  }

  public Reply ask(SpinecutClient client, CheckedQuery query, boolean reuse) {
    return ask(client, query, it -> it.withReuse(reuse));
  }

  /** The same, with a change to the request. */
  public Reply ask(SpinecutClient client, CheckedQuery query, UnaryOperator<QueryRequest> change) {
    QueryRequest request =
        change.apply(
            QueryRequest.of(name, query.text()).withLimit(CheckedQuery.ROWS).withReuse(false));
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

  /** A line for each row, with tabs between its values. */
  public static String text(Answer answer) {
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
