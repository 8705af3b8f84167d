package io.spinecut.checker;

import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.load.Api;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Inheritance;
import io.spinecut.checker.load.Shelf;
import io.spinecut.checker.load.SourceServer;
import io.spinecut.checker.load.Workload;
import io.spinecut.checker.nemesis.Fault;
import io.spinecut.checker.nemesis.Nemesis;
import io.spinecut.checker.rig.Copies;
import io.spinecut.checker.rig.Isolation;
import io.spinecut.checker.rig.Rig;
import io.spinecut.checker.system.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "faults",
    description = "Ingest and query on five machines while two at a time fail.")
final class FaultsCommand extends RecordingCommand {
  /** So slow that a version takes about as long as a fault. */
  private static final long CONVERT_BYTES_PER_SECOND = 4_096;

  private static final int MOST_OLD_VERSIONS = 40;

  @Option(names = "--faults", description = "How many to inject. Default: 40.")
  int count = 40;

  @Option(names = "--minutes", description = "Begin no round after this long.")
  int minutes = 24 * 60;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "FAULT",
      description = "The kinds of fault. Default: all that are possible.")
  List<Fault> only = new ArrayList<>();

  @Option(
      names = "--rest",
      paramLabel = "MILLIS",
      description = "A reader's longest rest. Default: 200.")
  int restMillis = 200;

  @Option(
      names = "--scale",
      description = "Multiplies the sizes of documents and chunks. Default: 1.")
  int scale = 1;

  @Option(
      names = "--operate",
      description = "Also retire workers, replace voters and purge, amid the faults.")
  boolean operate;

  @Option(
      names = "--isolate",
      description =
          "Give each machine its own network, file system and clock, for partitions, power loss, full"
              + " disks and clock jumps. Needs root on Linux, iproute2, e2fsprogs and libfaketime.")
  boolean isolate;

  @Option(
      names = "--from",
      paramLabel = "JAR",
      description =
          "An earlier release's spinecut-cli.jar. It stores versions first, and the faults come"
              + " while this build converts them.")
  @Nullable Path from;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (isolate && !Isolation.isActive()) {
      return runIsolated();
    }
    if (!only.stream().allMatch(Fault::isPossible)) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "one of these faults needs --isolate");
    }
    return super.call();
  }

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    List<Fault> kinds =
        only.isEmpty()
            ? Stream.of(Fault.values())
                .filter(kind -> kind.isPossible() && (operate || !kind.isOperation()))
                .toList()
            : only;
    String first = from == null ? Shell.CLASS_PATH : from.toAbsolutePath().toString();
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES * scale, "", first, history)) {
      Shelf shelf = new Shelf();
      if (!awaitStart(rig) || (from != null && !upgrade(rig, shelf))) {
        return;
      }
      // An isolated machine has a loopback of its own.
      try (var sources = isolate ? null : new SourceServer(rig.dir().resolve("secrets"));
          Workload workload =
              new Workload(rig.api(), shelf, seed, Duration.ofMillis(restMillis), scale, sources)) {
        workload.erase();
        if (operate) {
          workload.purgeToo();
        }
        Nemesis nemesis = new Nemesis(rig, workload, kinds, seed);
        Deadline.Trouble empty =
            () ->
                workload.shelf().versions().size() < 3
                    ? Optional.of("nothing is stored")
                    : Optional.empty();
        if (Deadline.await(
                history, Promise.RECOVERS_UNATTENDED, "after the first ingest began", empty)
            && nemesis.run(count, Duration.ofMinutes(minutes), System.err::println)
            && (from == null || awaitConversion(rig, nemesis))
            && workload.awaitCompaction()
            && workload.awaitProjection()
            && workload.finish(Deadline.LIMIT)
            && awaitGroupsFreed(rig)
            && history.observe(
                Promise.RUN_IS_MEANINGFUL,
                Copies.leftover(rig.machines()).isPresent(),
                "there are files to free")
            && workload.removeAll()) {
          Deadline.await(
              history,
              Promise.REMOVED_FILES_ARE_FREED,
              "after every document was removed",
              () -> Copies.leftover(rig.machines()));
        }
      }
    }
  }

  private boolean upgrade(Rig rig, Shelf shelf) throws IOException, InterruptedException {
    String url = rig.machines().getFirst().url();
    // A release that knows of conversion also stores results.
    boolean storesResults = rig.api().unconverted(url).isEmpty();
    if (!Inheritance.leave(
        rig.api(), shelf, Math.min(count, MOST_OLD_VERSIONS), seed, scale, storesResults)) {
      return false;
    }
    History history = rig.api().history();
    history.add(new Event.Upgrade(history.now()));
    rig.upgrade(CONVERT_BYTES_PER_SECOND * scale);
    return awaitStart(rig)
        && history.observe(
            Promise.RUN_IS_MEANINGFUL,
            rig.api().unconverted(url).isPresent(),
            "there are versions to convert");
  }

  private static boolean awaitGroupsFreed(Rig rig) throws IOException, InterruptedException {
    Api api = rig.api();
    String url = rig.machines().getFirst().url();
    double spilled = api.metric(url, "spinecut_exchange_spilled_bytes").orElse(0.0);
    api.history()
        .observe(
            Promise.RUN_IS_MEANINGFUL,
            spilled > 0,
            "workers have spilled " + spilled + " bytes of groups");
    return Deadline.await(
        api.history(), Promise.GROUPS_ARE_FREED, "after the last query", () -> api.heldGroups(url));
  }

  private static boolean awaitConversion(Rig rig, Nemesis nemesis)
      throws IOException, InterruptedException {
    return Deadline.await(
            rig.api().history(),
            Promise.CONVERSION_ENDS,
            "after the last fault",
            () -> rig.api().unconverted(rig.machines().getFirst().url()))
        && nemesis.awaitWhole("after the conversion");
  }
}
