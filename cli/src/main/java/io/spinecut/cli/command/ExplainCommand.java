package io.spinecut.cli.command;

import io.spinecut.cli.Terminal;
import io.spinecut.query.Query;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "Show a query's passes and supersteps, or why it is refused. Needs no cluster.",
    customSynopsis = "spinecut explain [NAME] QUERY",
    footer = "  spinecut explain 'count(//a[.//c[@w > 990]])'")
final class ExplainCommand extends BaseCommand {
  @Parameters(
      arity = "1..2",
      paramLabel = "QUERY",
      description = {
        QueryText.HELP,
        "A document's name may come first, as for 'query'; the plan shown holds for any."
      })
  List<String> arguments;

  ExplainCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    Query query = Query.parse(QueryText.resolve(arguments.getLast(), terminal));
    terminal.println(query.explain().stripTrailing());
  }
}
