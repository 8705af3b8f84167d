package io.spinecut.cli.command;

import io.spinecut.cli.output.AnswerPrinter;
import io.spinecut.cli.output.Meter;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.Answer;
import io.spinecut.client.ApiException;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.Ids;
import io.spinecut.client.Progress;
import io.spinecut.client.QueryRequest;
import io.spinecut.client.QueryResult;
import io.spinecut.client.SpinecutClient;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Print the answer to a query on a stored document. Ctrl-C cancels it.",
    footer = {
      "  spinecut query forum 'count(//thread[@lang = \"en\"]/post[score > 100])'",
      "  spinecut query forum '//post[@author = \"ada\"]' --limit 20 --output csv",
      "  spinecut query forum - < fold.xq"
    })
final class QueryCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "NAME", description = "The document.")
  String document;

  @Parameters(index = "1", paramLabel = "QUERY", description = QueryText.HELP)
  String query;

  @Option(names = "--id", paramLabel = "ID", description = "An ID has one answer at most, ever.")
  @Nullable String id;

  @Option(names = "--version", paramLabel = "N", description = "Default: the latest.")
  @Nullable Long version;

  @Mixin ParameterOptions parameters = new ParameterOptions();

  @Mixin RowOptions rows = new RowOptions();

  @Option(names = "--json", description = "Print the API's whole reply, with one page of rows.")
  boolean json;

  QueryCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    int pageRows = rows.firstPageRows();
    String text = QueryText.resolve(query, terminal);
    var request =
        new QueryRequest(
            id != null ? id : Ids.next(), document, text, version, pageRows, parameters.values());
    ClientSettings settings = settings();
    SpinecutClient client = new SpinecutClient(settings);
    QueryResult result = await(client, request, settings);
    // An ID that was used before keeps the first page that it was given then.
    if (result.answer() instanceof Answer.Table table
        && (rows.offset > 0 || table.rows().size() > pageRows || lacksValues(table))) {
      result = page(client, request.id(), rows.offset, pageRows);
    }
    result.hints().forEach(terminal::hint);
    if (json) {
      terminal.println(result.json().toString());
    } else {
      rows.print(
          terminal,
          result.answer(),
          (offset, limit) -> page(client, request.id(), offset, limit).answer());
    }
  }

  /** The page that comes with an answer has only the starts of its nodes' values. */
  private boolean lacksValues(Answer.Table table) {
    return rows.needsWholeValues() && !AnswerPrinter.hasAllValues(table);
  }

  private QueryResult page(SpinecutClient client, String queryId, long offset, int limit) {
    return rows.needsWholeValues()
        ? client.wholePage(queryId, offset, limit)
        : client.page(queryId, offset, limit);
  }

  private QueryResult await(SpinecutClient client, QueryRequest request, ClientSettings settings) {
    AtomicBoolean waiting = new AtomicBoolean(true);
    Meter meter = Meter.ofTasks(terminal);
    Runnable onExit =
        () -> {
          if (waiting.get()) {
            meter.close();
            cancel(settings, request.id());
          }
        };
    Thread hook = new Thread(onExit, "cancel");
    Runtime.getRuntime().addShutdownHook(hook);
    try (meter) {
      return client.query(request, progress -> show(meter, progress));
    } finally {
      waiting.set(false);
    }
  }

  private static void show(Meter meter, Progress progress) {
    String stage = progress.queued() ? "queued" : "superstep " + progress.superstep();
    meter.update(progress.doneTasks(), Math.max(1, progress.tasks()), stage);
  }

  private void cancel(ClientSettings settings, String queryId) {
    try {
      String state =
          new SpinecutClient(settings.withPatience(Duration.ofSeconds(2))).cancel(queryId);
      terminal.err().println("spinecut: query " + queryId + " is " + state);
    } catch (ApiException e) {
      terminal.err().println("spinecut: could not cancel " + queryId + ": " + e.getMessage());
    }
  }
}
