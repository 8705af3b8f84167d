package io.spinecut.checker;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.load.Ask;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Node;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Aims at the third superstep of a query that has four, by watching its progress, and reads from
 * its {@code stats} what ran again. A blow that lands too late hurts no task, and is aimed again.
 */
@Command(
    name = "stragglers",
    description =
        "Kill a worker in superstep 3 and in an exchange, and wake a paused one after its hedge.")
final class StragglersCommand extends RecordingCommand {
  private static final int AIMS = 10;
  private static final String DOCUMENT = "large";

  @Option(names = "--nodes", description = "The document's size. Default: 3,000,000.")
  int nodes = 3_000_000;

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, 1 << 20, history)) {
      if (awaitStart(rig)
          && store(rig, DOCUMENT, new Recipe(Recipe.Shape.CATERPILLAR, false, nodes, seed))
              .isPresent()) {
        Deadline.observe(
            history,
            Promise.RECOVERS_UNATTENDED,
            "the queries end",
            Deadline.LIMIT.multipliedBy(3),
            () -> {
              for (int warmup = 1; warmup <= 3; warmup++) {
                finish(rig, ask(-warmup));
              }
              Node last = rig.machines().getLast().worker();
              aim(rig, last, "pause-until-hedged", this::wakeAfterHedge);
              aim(rig, last, "kill-in-superstep-3", this::killInThirdSuperstep);
              // That worker's chunks were copied elsewhere while it was dead.
              aim(
                  rig,
                  rig.machines().getFirst().worker(),
                  "kill-in-exchange",
                  this::killInExchange);
            });
      }
    }
  }

  /** Returns the superstep in which it hurt the worker, or nothing if it missed. */
  private interface Blow {
    Optional<JsonNode> strike(Rig rig, Node worker, Ask ask)
        throws IOException, InterruptedException;
  }

  private static void aim(Rig rig, Node worker, String name, Blow blow)
      throws IOException, InterruptedException {
    History history = rig.api().history();
    long start = history.now();
    Optional<JsonNode> hit = Optional.empty();
    for (int aim = 0; aim < AIMS && hit.isEmpty() && awaitStart(rig); aim++) {
      hit = blow.strike(rig, worker, ask(aim + name.length() * AIMS));
    }
    String evidence = hit.map(JsonNode::toString).orElse("it missed " + AIMS + " times");
    System.err.println(name + ": " + evidence);
    history.add(
        new Event.Injection(
            name, worker.toString(), start, history.now(), hit.isPresent(), evidence));
  }

  private Optional<JsonNode> killInThirdSuperstep(Rig rig, Node worker, Ask ask)
      throws IOException, InterruptedException {
    awaitSuperstep(rig, ask, 3);
    worker.kill();
    JsonNode stats = finish(rig, ask);
    worker.start();
    JsonNode third = superstep(stats, 3);
    JsonNode victim = share(third, worker);
    if (victim.path("failures").asInt() == 0) {
      return Optional.empty();
    }
    int held =
        victim.path("tasks").asInt()
            + victim.path("hedges").asInt()
            - victim.path("results").asInt();
    // A dying process is silent before its sockets close, so its tasks may count as hedged.
    int again = stats.path("retriedTasks").asInt();
    rig.api()
        .history()
        .observe(
            Promise.ONLY_LOST_TASKS_RUN_AGAIN,
            stats.path("supersteps").asInt() == 4
                && again <= held
                && again + third.path("hedgedTasks").asInt() < third.path("tasks").asInt()
                && again == third.path("retriedTasks").asInt()
                && total(third, "failures") == victim.path("failures").asInt(),
            worker + " had " + held + " tasks unfinished: " + stats);
    return Optional.of(third);
  }

  /** The worker dies with the groups of its tasks, once others have begun to fetch them. */
  private Optional<JsonNode> killInExchange(Rig rig, Node worker, Ask other)
      throws IOException, InterruptedException {
    var distinct = new Question(Question.Kind.DISTINCT, other.question().threshold() % AIMS);
    Ask ask = Client.newAsk(DOCUMENT, false, distinct, 0);
    awaitSuperstep(rig, ask, 3);
    worker.kill();
    JsonNode stats = finish(rig, ask);
    worker.start();
    List<JsonNode> passes =
        stats
            .path("timeline")
            .valueStream()
            .filter(step -> step.path("superstep").asInt() == 1)
            .toList();
    if (passes.size() < 2) {
      return Optional.empty();
    }
    int held = share(passes.getFirst(), worker).path("results").asInt();
    int again = passes.stream().skip(1).mapToInt(step -> step.path("tasks").asInt()).sum();
    rig.api()
        .history()
        .observe(
            Promise.ONLY_LOST_TASKS_RUN_AGAIN,
            again <= held,
            worker + " held the groups of " + held + " tasks: " + stats);
    return Optional.of(passes.getLast());
  }

  /** The first superstep can only end by hedges; the worker wakes while the query runs on. */
  private Optional<JsonNode> wakeAfterHedge(Rig rig, Node worker, Ask ask)
      throws IOException, InterruptedException {
    worker.pause();
    boolean running = awaitSuperstep(rig, ask, 2);
    worker.resume();
    JsonNode first = superstep(finish(rig, ask), 1);
    boolean hedged =
        share(first, worker).path("tasks").asInt() > 0 && first.path("hedgedTasks").asInt() > 0;
    return running && hedged ? Optional.of(first) : Optional.empty();
  }

  /** Returns whether the query is still running. */
  private static boolean awaitSuperstep(Rig rig, Ask ask, int superstep)
      throws InterruptedException {
    while (true) {
      Reply reply = rig.api().ask(rig.machines().getFirst().url(), ask, true, 5);
      if (!reply.undecided() || reply.body().at("/progress/superstep").asInt() >= superstep) {
        return reply.undecided();
      }
    }
  }

  /** Waits for the answer, checks that each task has one result, and returns the statistics. */
  private static JsonNode finish(Rig rig, Ask ask) throws InterruptedException {
    Reply reply;
    do {
      reply = rig.api().ask(rig.machines().getFirst().url(), ask, true, 3_000);
    } while (reply.undecided());
    JsonNode stats = reply.body().path("stats");
    for (JsonNode step : stats.path("timeline")) {
      rig.api()
          .history()
          .observe(
              Promise.ONCE,
              total(step, "results") == step.path("tasks").asInt(),
              "one result a task in " + step);
    }
    return stats;
  }

  private static Ask ask(int threshold) {
    return Client.newAsk(DOCUMENT, false, new Question(Question.Kind.UP_AND_DOWN, threshold), 0);
  }

  private static JsonNode superstep(JsonNode stats, int number) {
    return find(stats.path("timeline"), "superstep", Integer.toString(number));
  }

  private static JsonNode share(JsonNode superstep, Node worker) {
    return find(superstep.path("workers"), "worker", worker.toString());
  }

  private static JsonNode find(JsonNode array, String field, String value) {
    return array
        .valueStream()
        .filter(item -> item.path(field).asText().equals(value))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  private static int total(JsonNode superstep, String field) {
    return superstep
        .path("workers")
        .valueStream()
        .mapToInt(worker -> worker.path(field).asInt())
        .sum();
  }
}
