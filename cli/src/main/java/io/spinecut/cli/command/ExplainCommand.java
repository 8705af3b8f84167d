package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ClientSettings;
import io.spinecut.client.Ids;
import io.spinecut.client.QueryRequest;
import io.spinecut.client.QueryResult;
import io.spinecut.client.SpinecutClient;
import io.spinecut.query.Query;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Show what each clause of a query takes, or why it is refused.",
    customSynopsis = "spinecut explain [--analyze | --verbose] [NAME] QUERY",
    footer = {
      "  spinecut explain 'count(//a[.//c[@w > 990]])'",
      "  spinecut explain --analyze forum - < slow.xq"
    })
final class ExplainCommand extends QueryingCommand {
  @Parameters(
      arity = "1..2",
      paramLabel = "QUERY",
      description = {
        QueryText.HELP,
        "With a document's name first, the plan is for its latest version.",
        "Without one it needs no cluster, and shows the longest first plan of any document."
      })
  List<String> arguments;

  @Option(
      names = "--analyze",
      description = "Run it, and show each step's clauses, rows, time and bytes.")
  boolean analyze;

  @Option(
      names = "--no-projections",
      description = "With --analyze: read only the document itself.")
  boolean noProjections;

  @Option(names = "--verbose", description = "Show the engine's operators in place of the clauses.")
  boolean verbose;

  @Mixin ParameterOptions parameters = new ParameterOptions();

  ExplainCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    if (analyze && arguments.size() == 1) {
      throw new UsageException(
          "--analyze runs the query, so give a document's name; for a file, use eval --analyze");
    }
    if (analyze ? verbose : noProjections) {
      throw new UsageException("--no-projections goes with --analyze, and --verbose doesn't");
    }
    String text = QueryText.resolve(arguments.getLast(), terminal);
    terminal.println((analyze ? analysis(text) : plan(text)).stripTrailing());
  }

  private String plan(String text) throws IOException {
    if (arguments.size() == 2) {
      return client().explain(arguments.getFirst(), text, parameters.values(), verbose);
    }
    Query query = Query.parse(text, io.spinecut.query.syntax.Parameters.of(parameters.values()));
    return verbose ? query.explain() : query.outline();
  }

  private String analysis(String text) throws IOException {
    ClientSettings settings = settings();
    SpinecutClient client = new SpinecutClient(settings);
    QueryRequest request =
        QueryRequest.of(arguments.getFirst(), text)
            .withParameters(parameters.values())
            .withProjections(!noProjections);
    QueryResult result =
        Ids.underNew(id ->
            await(
                progress -> client.analyze(request.withId(id), progress),
                () -> cancel(settings, id)));
    result.hints().forEach(terminal::hint);
    return result.analysis().text("text");
  }
}
