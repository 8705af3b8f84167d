package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.JsonObject;
import io.spinecut.client.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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

    @Option(
        names = "--documents",
        paramLabel = "GLOB",
        description = "Only for the documents whose names match, such as 'forum-*'.")
    @Nullable String documents;

    @Option(
        names = "--expires",
        paramLabel = "TIME",
        description = "Only for so long: 30d, 12h, 15m or 90s. Default: for ever.")
    @Nullable String expires;

    Create(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected void run() throws IOException {
      Request request = new Request("POST", "admin", "tokens");
      Map<String, Object> body = new HashMap<>(Map.of("user", user, "role", role));
      if (documents != null) {
        body.put("documents", documents);
      }
      if (expires != null) {
        body.put("expiresInSeconds", seconds(expires));
      }
      JsonObject made = client().call(request.json(body).once());
      terminal.err().println("To revoke it: spinecut token revoke " + made.text("id"));
      terminal.println(made.text("token"));
    }

    private long seconds(String time) {
      if (!time.matches("[1-9][0-9]{0,8}[dhms]")) {
        throw new UsageException("--expires takes a time such as 30d, 12h, 15m or 90s");
      }
      return Duration.parse((time.endsWith("d") ? "P" : "PT") + time).toSeconds();
    }
  }

  @Command(
      description = "List the tokens' IDs, users, roles and limits.",
      footer = "  spinecut token ls")
  static final class ListAll extends ClientCommand {
    ListAll(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected void run() throws IOException {
      JsonObject reply = client().call(new Request("GET", "admin", "tokens"));
      TextTable.of(reply.objects("tokens"), "id", "user", "role", "documents", "expires")
          .print(terminal);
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
