package io.spinecut.cli.command;

import io.spinecut.cli.option.UsageException;
import io.spinecut.cli.output.Terminal;
import io.spinecut.cli.output.TextTable;
import io.spinecut.client.Administration;
import io.spinecut.client.JsonObject;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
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
      footer = {
        "  spinecut token create ada --role write",
        "  spinecut token create bo --documents 'forum-*' --writes 'bo-*'"
      })
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "USER", description = "Whose token it is.")
    String user;

    @Option(
        names = "--role",
        paramLabel = "read|write|admin",
        description = "Default: read, or write with --writes.")
    @Nullable String role;

    @Option(
        names = "--documents",
        paramLabel = "GLOB",
        description = "Only for the documents whose names match, such as 'forum-*'.")
    @Nullable String documents;

    @Option(
        names = "--writes",
        paramLabel = "GLOB",
        description = "It may change only the documents that match this, and read those too.")
    @Nullable String writes;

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
      var grant =
          new Administration.Grant(
              user,
              Objects.requireNonNullElse(role, writes == null ? "read" : "write"),
              documents,
              writes,
              expires == null ? null : lifetime(expires));
      JsonObject made = client().admin().createToken(grant);
      terminal.err().println("To revoke it: spinecut token revoke " + made.text("id"));
      terminal.println(made.text("token"));
    }

    private Duration lifetime(String time) {
      if (!time.matches("[1-9][0-9]{0,8}[dhms]")) {
        throw new UsageException("--expires takes a time such as 30d, 12h, 15m or 90s");
      }
      return Duration.parse((time.endsWith("d") ? "P" : "PT") + time);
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
      TextTable.of(
              client().admin().tokens(), "id", "user", "role", "documents", "expires", "writes")
          .print(terminal);
    }
  }

  @Command(
      description = "Revoke a token, and cancel its running queries.",
      footer = "  spinecut token revoke 3f9a1c07d2e4")
  static final class Revoke extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "As 'token ls' shows it.")
    String id;

    Revoke(Terminal terminal) {
      super(terminal);
    }

    @Override
    protected void run() throws IOException {
      for (String query : client().admin().revokeToken(id)) {
        terminal.err().println("Cancelled its query " + query);
      }
    }
  }
}
