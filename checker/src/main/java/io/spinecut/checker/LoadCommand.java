package io.spinecut.checker;

import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.load.Api;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Shelf;
import io.spinecut.checker.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "load",
    description = "Run only the clients, against a test cluster whose faults you cause yourself.")
final class LoadCommand extends RecordingCommand {
  @Option(names = "--url", required = true, split = ",", description = "The coordinators.")
  List<String> urls = new ArrayList<>();

  @Option(
      names = "--secrets",
      required = true,
      description = "The folder with ca.pem and admin.token.")
  Path secrets;

  @Option(
      names = "--seconds",
      description = "How long to go on. End the faults before that. Default: 300.")
  int seconds = 300;

  @Option(names = "--scale", description = "Multiplies the documents' sizes. Default: 1.")
  int scale = 1;

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    try (Api api = new Api(urls, secrets, history);
        Workload workload = new Workload(api, new Shelf(), seed, Duration.ofMillis(200), scale)) {
      Thread.sleep(Duration.ofSeconds(seconds));
      workload.finish(Deadline.LIMIT);
      for (String url : urls) {
        Deadline.await(
            history, Promise.BACK_TO_THREE_COPIES, "after the load", () -> api.risk(url));
        Deadline.await(
            history, Promise.GROUPS_ARE_FREED, "after the load", () -> api.heldGroups(url));
      }
    }
  }
}
