package io.spinecut.cli.command;

import io.spinecut.cli.output.Terminal;
import io.spinecut.client.ClusterStatus;
import io.spinecut.client.JsonObject;
import io.spinecut.client.Request;
import io.spinecut.client.SpinecutClient;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Move a worker's copies to others, so that it can be retired.",
    footer = {"  spinecut drain w7 --wait", "  spinecut drain w7 --undo"})
final class DrainCommand extends ClientCommand {
  @Parameters(paramLabel = "WORKER", description = "Its ID, as 'status' shows it.")
  String worker;

  @Option(names = "--wait", description = "Return only once it holds no copy.")
  boolean wait;

  @Option(names = "--undo", description = "Let it take copies again.")
  boolean undo;

  DrainCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    SpinecutClient client = client();
    Request request = new Request(undo ? "DELETE" : "PUT", "admin", "workers", worker, "drain");
    String state = client.change(undo ? request : request.json(Map.of())).text("state");
    while (wait && !undo && !state.equals("drained")) {
      Thread.sleep(1_000);
      ClusterStatus status = client.status();
      if (isCurrent(status)) {
        state =
            status.nodes().stream()
                .filter(node -> node.id().equals(worker))
                .findFirst()
                .orElseThrow(
                    () -> SpinecutException.invalid("NO_SUCH_WORKER", worker + " has left"))
                .state();
      }
    }
    terminal.println(state);
  }

  /** A coordinator of the first release says only whether it finds a leader. */
  private static boolean isCurrent(ClusterStatus status) {
    JsonObject catalog = status.json().object("catalog");
    return catalog.has("inTouch") ? catalog.flag("inTouch") : status.leader().isPresent();
  }
}
