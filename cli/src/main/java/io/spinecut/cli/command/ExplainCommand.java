package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import io.spinecut.query.Query;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "Show what a query reads and its supersteps, or why it is refused.",
    customSynopsis = "spinecut explain [NAME] QUERY",
    footer = "  spinecut explain 'count(//a[.//c[@w > 990]])'")
final class ExplainCommand extends ClientCommand {
  @Parameters(
      arity = "1..2",
      paramLabel = "QUERY",
      description = {
        QueryText.HELP,
        "With a document's name first, the plan is for its latest version.",
        "Without one it needs no cluster, and shows the most that any document can take."
      })
  List<String> arguments;

  @Mixin ParameterOptions parameters = new ParameterOptions();

  ExplainCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException {
    String text = QueryText.resolve(arguments.getLast(), terminal);
    String plan =
        arguments.size() == 1
            ? Query.parse(text, io.spinecut.query.syntax.Parameters.of(parameters.values()))
                .explain()
            : client().explain(arguments.getFirst(), text, parameters.values());
    terminal.println(plan.stripTrailing());
  }
}
