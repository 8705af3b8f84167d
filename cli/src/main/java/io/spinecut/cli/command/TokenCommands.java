package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.JsonObject;
import io.spinecut.client.Request;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Create, list and revoke users' tokens.",
    footer = {"  spinecut token create ada --role read", "  spinecut token ls"})
final class TokenCommands extends Documented {
  static CommandLine create(Terminal terminal) {
    return new CommandLine(new TokenCommands())
        .addSubcommand("create", new Create(terminal))
        .addSubcommand("ls", new ListAll(terminal))
        .addSubcommand("revoke", new Revoke(terminal));
  }

  @Command(
      description = "Print a new token. It is never shown again.",
      footer = "  spinecut token create ada --role write")
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "USER", description = "Whose token it is.")
    String user;

    @Option(names = "--role", paramLabel = "read|write|admin", description = "Default: read.")
    String role = "read";

    Create(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected void run() throws IOException {
      Request request = new Request("POST", "admin", "tokens");
      JsonObject made = client().call(request.json(Map.of("user", user, "role", role)).once());
      terminal.err().println("To revoke it: spinecut token revoke " + made.text("id"));
      terminal.println(made.text("token"));
    }
  }

  @Command(description = "List the tokens' IDs, users and roles.", footer = "  spinecut token ls")
  static final class ListAll extends ClientCommand {
    ListAll(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected void run() throws IOException {
      JsonObject reply = client().call(new Request("GET", "admin", "tokens"));
      TextTable.of(reply.objects("tokens"), "id", "user", "role").print(terminal);
    }
  }

  @Command(description = "Revoke a token.", footer = "  spinecut token revoke 3f9a1c07d2e4")
  static final class Revoke extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "As 'token ls' shows it.")
    String id;

    Revoke(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected void run() throws IOException {
      client().change(new Request("DELETE", "admin", "tokens", id));
    }
  }
}
