package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.AnswerPrinter;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.Answer;
import io.spinecut.client.ApiException;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.Ids;
import io.spinecut.client.QueryRequest;
import io.spinecut.client.QueryResult;
import io.spinecut.client.SpinecutClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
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
final class QueryCommand extends QueryingCommand {
  private static final Duration RELEASE_PATIENCE = Duration.ofSeconds(5);

  @Parameters(index = "0", paramLabel = "NAME", description = "The document.")
  String document;

  @Parameters(index = "1", paramLabel = "QUERY", description = QueryText.HELP)
  String query;

  @Option(names = "--id", paramLabel = "ID", description = "An ID has one answer at most, ever.")
  @Nullable String id;

  @Option(names = "--version", paramLabel = "N", description = "Default: the latest.")
  @Nullable Long version;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "Read each document as it was at a time, or at the end of a day in UTC.")
  @Nullable String asOf;

  @Mixin ParameterOptions parameters = new ParameterOptions();

  @Mixin RowOptions rows = new RowOptions();

  @Option(names = "--json", description = "Print the API's whole reply, with one page of rows.")
  boolean json;

  @Option(names = "--no-reuse", description = "Run it even if an equal query has the answer.")
  boolean noReuse;

  @Option(names = "--no-projections", description = "Read only the document itself.")
  boolean noProjections;

  @Option(
      names = "--into",
      paramLabel = "NEW",
      description = "Store the rows as a new version of this document, and print none.")
  @Nullable String into;

  @Option(names = "--if-version", paramLabel = "N", description = Deriving.IF_VERSION_HELP)
  @Nullable Long ifVersion;

  QueryCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (asOf != null && version != null) {
      throw new UsageException("give --version or --as-of, not both");
    }
    Instant time = asOf == null ? null : AsOf.parse(asOf);
    if (into != null) {
      store(into, time);
    } else if (ifVersion != null) {
      throw new UsageException("--if-version needs --into");
    } else {
      answer(time);
    }
  }

  private void store(String target, @Nullable Instant time) throws IOException {
    if (!rows.areDefaults()) {
      throw new UsageException(
          "--into stores every row, so it takes no --limit, --offset or --output");
    }
    var request =
        new QueryRequest(
            "",
            document,
            QueryText.resolve(query, terminal),
            version,
            null,
            parameters.values(),
            true,
            time);
    new Deriving(terminal, settings(), json)
        .run(
            id,
            (client, key, progress) ->
                client.queryInto(request.withId(key), target, ifVersion, progress));
  }

  private void answer(@Nullable Instant time) throws IOException {
    int pageRows = rows.firstPageRows();
    String text = QueryText.resolve(query, terminal);
    var values = parameters.values();
    ClientSettings settings = settings();
    SpinecutClient client = new SpinecutClient(settings);
    boolean storing = rows.needsEveryRow() && !json;
    boolean paging = !json || rows.offset > 0;
    Function<String, QueryResult> ask =
        queryId -> {
          var request =
              new QueryRequest(
                  queryId,
                  document,
                  text,
                  version,
                  pageRows,
                  values,
                  !noReuse,
                  time,
                  !noProjections);
          return await(
              progress ->
                  storing
                      ? client.queryAll(request, progress)
                      : paging
                          ? client.queryHeld(request, progress)
                          : client.query(request, progress),
              () -> cancel(settings, queryId));
        };
    QueryResult result = id != null ? ask.apply(id) : Ids.underNew(ask);
    result.hints().forEach(terminal::hint);
    Answer answer = result.answer();
    var rest = new RemoteRows(terminal, rows, client, result.id());
    if (json) {
      boolean fits = !(answer instanceof Answer.Table table) || rest.canStartWith(table);
      terminal.println((fits ? result : rest.page(rows.offset, pageRows)).json().toString());
    } else if (answer instanceof Answer.Table table) {
      print(table, rest, client, result.id(), () -> release(settings, result.id()));
    } else {
      new AnswerPrinter(terminal, rows.format).print(answer);
    }
  }

  private void print(
      Answer.Table first, RemoteRows rest, SpinecutClient client, String queryId, Runnable release)
      throws IOException {
    AtomicBoolean stored = new AtomicBoolean();
    try (var _ = client.hold(queryId)) {
      rest.print(
          first,
          () -> {
            stored.set(true);
            return await(
                progress -> client.rows(queryId, rows.needsWholeValues(), progress), release);
          });
    } finally {
      // Nobody can ask again under an ID that the user didn't choose.
      if (stored.get() && id == null) {
        release.run();
      }
    }
    rows.remarkOn(first.total(), terminal);
  }

  static void release(ClientSettings settings, String queryId) {
    try {
      new SpinecutClient(settings.withPatience(RELEASE_PATIENCE)).release(queryId);
    } catch (ApiException e) {
      // The rows are deleted in an hour all the same.
    }
  }
}
