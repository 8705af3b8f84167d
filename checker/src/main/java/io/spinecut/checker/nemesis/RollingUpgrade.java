package io.spinecut.checker.nemesis;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.load.Ask;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Node;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;

/**
 * Moves a running cluster to the next release, as docs/guide/deployment.md says: each worker in
 * turn, and then each catalog node. After each, every coordinator must answer a new query before
 * the next node is touched. Once faults have come, only the upgraded ones must: a worker that has
 * lost its folder has lost the previous engine too.
 */
public final class RollingUpgrade {
  /** What to do while the cluster is mixed. It returns false if the run can't go on. */
  public interface Interlude {
    boolean run() throws IOException, InterruptedException;
  }

  private static final String DOCUMENT = "through-the-upgrade";
  private static final int NODES = 3_000;

  private final Rig rig;
  private final Nemesis nemesis;
  private final History history;
  private final Random random;

  public RollingUpgrade(Rig rig, Nemesis nemesis, long seed) {
    random = new Random(seed);
    this.rig = rig;
    this.nemesis = nemesis;
    history = rig.api().history();
  }

  /** The interlude comes when two coordinators are upgraded, so that both engines are in use. */
  public boolean run(Interlude interlude) throws IOException, InterruptedException {
    Client client = new Client(rig.api(), random);
    Recipe recipe = Recipe.draw(random, false, NODES, Recipe.Spelling.PLAIN);
    boolean isStored = client.ingest(DOCUMENT, Client.newId(), recipe).isPresent();
    boolean ended =
        history.observe(Promise.RUN_IS_MEANINGFUL, isStored, DOCUMENT + " is stored")
            && upgrade(Machine::worker, 0, 5)
            && upgrade(Machine::voter, 0, 2)
            && awaitReleases(2)
            && interlude.run()
            && upgrade(Machine::voter, 2, 5)
            && awaitReleases(1)
            && nemesis.awaitWhole("after the upgrade");
    if (ended) {
      client.remove(DOCUMENT);
    }
    return ended;
  }

  private boolean upgrade(Function<Machine, Node> role, int from, int to)
      throws IOException, InterruptedException {
    for (Machine machine : rig.machines().subList(from, to)) {
      Node node = role.apply(machine);
      long start = history.now();
      String old = releaseOf(node);
      node.signal("TERM");
      Deadline.Trouble running = () -> node.hasExited() ? Optional.empty() : Optional.of("it runs");
      if (!Deadline.await(history, Promise.OPERATIONS_END, "for " + node + " to stop", running)) {
        return false;
      }
      rig.startNextRelease(node);
      String when = "after the upgrade of " + node;
      if (!Deadline.await(
          history, Promise.RECOVERS_UNATTENDED, when, () -> notUpgraded(node, old))) {
        return false;
      }
      history.add(
          new Event.Injection(
              "upgrade", machine.toString(), start, history.now(), true, node + " was upgraded"));
      if (!Deadline.await(
              history, Promise.RECOVERS_UNATTENDED, when, () -> rig.trouble(rig.machines()))
          || !answer(
              from == 0 ? rig.machines() : rig.machines().subList(0, machine.number()), when)) {
        return false;
      }
    }
    return true;
  }

  private boolean answer(List<Machine> coordinators, String when)
      throws IOException, InterruptedException {
    for (Machine machine : coordinators) {
      Ask ask = Client.newAsk(DOCUMENT, false, Question.draw(random), 0);
      Deadline.Trouble unanswered =
          () ->
              Optional.of(rig.api().ask(machine.url(), ask, true, 3_000))
                  .filter(reply -> reply.status() != 200)
                  .map(reply -> machine + " replies " + reply);
      if (!Deadline.await(history, Promise.RECOVERS_UNATTENDED, when, unanswered)) {
        return false;
      }
    }
    return true;
  }

  private Optional<String> notUpgraded(Node node, String old) throws InterruptedException {
    return Optional.of(releaseOf(node))
        .filter(release -> release.isEmpty() || release.equals(old))
        .map(release -> node + " tells of release '" + release + "'");
  }

  private String releaseOf(Node node) throws InterruptedException {
    return status()
        .path("nodes")
        .valueStream()
        .filter(it -> it.path("id").asText().equals(node.toString()))
        .map(it -> it.path("release").asText())
        .findFirst()
        .orElse("");
  }

  private boolean awaitReleases(int count) throws IOException, InterruptedException {
    return Deadline.await(
        history,
        Promise.RUN_IS_MEANINGFUL,
        "for a status with " + count + " releases",
        () ->
            Optional.of(status().path("releases"))
                .filter(releases -> releases.size() != count)
                .map(JsonNode::toString));
  }

  private JsonNode status() throws InterruptedException {
    return rig.api().status(rig.machines().getFirst().url()).body();
  }
}
