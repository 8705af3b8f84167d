package io.spinecut.checker.nemesis;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Shelf;
import io.spinecut.checker.rig.Copies;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Node;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.FutureTask;

/** Changes the cluster's members as the docs tell an operator to, while another fault goes on. */
final class Operator {
  private final Rig rig;
  private final Shelf shelf;
  private final History history;
  private final Client client;
  private boolean intact;

  Operator(Rig rig, Shelf shelf, Random random) {
    this.rig = rig;
    this.shelf = shelf;
    history = rig.api().history();
    client = new Client(rig.api(), random);
  }

  /** Only if no fault of this round spoils copies must a drain leave three good ones elsewhere. */
  void expectIntactCopies(boolean intact) {
    this.intact = intact;
  }

  Injector.Injected retireWorker(Machine machine) throws IOException, InterruptedException {
    Node worker = machine.worker();
    int held = Injector.awaitFiles(machine).size();
    Deadline.Work begun = begin("PUT", "/workers/" + worker + "/drain", Map.of());
    return new Injector.Injected(
        held > 0,
        worker + " held " + held + " files",
        () -> {
          begun.run();
          if (Deadline.await(
              history,
              Promise.OPERATIONS_END,
              "for the drain of " + worker,
              () -> undrained(machine))) {
            if (intact) {
              checkCopiesWithout(machine);
            }
            Injector.destroy(worker);
            Deadline.await(
                history, Promise.OPERATIONS_END, "to forget " + worker, () -> forget(worker));
            worker.start();
          }
        });
  }

  private Optional<String> undrained(Machine machine) throws InterruptedException {
    JsonNode status = rig.api().status(machine.url()).body();
    boolean drained =
        status
            .path("nodes")
            .valueStream()
            .anyMatch(node ->
                node.path("id").asText().equals(machine.worker().toString())
                    && node.path("state").asText().equals("drained"));
    return drained ? Optional.empty() : Optional.of(machine + " reports " + status);
  }

  /** The others stand still meanwhile, or a copy that moves could be missed on both its disks. */
  private void checkCopiesWithout(Machine drained) throws IOException, InterruptedException {
    List<Machine> others =
        rig.machines().stream().filter(machine -> !machine.equals(drained)).toList();
    Injector.Injected paused = Injector.pause(others.stream().map(Machine::worker).toList());
    Optional<String> shortage =
        new Copies(others)
            .shortage(
                shelf.versions().stream().filter(saved -> !shelf.isInherited(saved)).toList());
    paused.repair().run();
    history.observe(
        Promise.DURABLE,
        shortage.isEmpty(),
        "without the drained " + drained + ": " + shortage.orElse("three copies"));
  }

  private Optional<String> forget(Node worker) throws InterruptedException {
    Reply reply = client.administer("DELETE", "/nodes/" + worker, Map.of());
    return reply.succeeded() || reply.status() == 404
        ? Optional.empty()
        : Optional.of(reply.toString());
  }

  Injector.Injected replaceVoter(Machine machine) throws IOException, InterruptedException {
    Node voter = machine.voter();
    boolean ran = Injector.destroy(voter);
    String address = rig.moveVoter(machine);
    voter.start();
    return new Injector.Injected(
        ran,
        voter + " was destroyed, and started empty at " + address,
        beginReplacing(voter, address));
  }

  /** In the end the successor's folder becomes the machine's voter. */
  Injector.Injected moveVoter(Machine machine) throws IOException {
    Node voter = machine.voter();
    String address = rig.moveVoter(machine);
    Node successor = rig.successor(machine);
    successor.start();
    Deadline.Work begun = beginReplacing(voter, address);
    return new Injector.Injected(
        !voter.hasExited(),
        voter + " ran beside its successor at " + address,
        () -> {
          begun.run();
          boolean bothRan = successor.kill();
          bothRan &= Injector.destroy(voter);
          history.observe(
              Promise.RECOVERS_UNATTENDED, bothRan, voter + " and its successor keep running");
          Files.move(successor.dir(), voter.dir());
          Injector.settle(machine.disk());
          voter.start();
        });
  }

  Injector.Injected restart(Machine machine) throws IOException, InterruptedException {
    boolean ran = !machine.voter().hasExited() && !machine.worker().hasExited();
    for (Node node : machine.nodes()) {
      node.signal("TERM");
    }
    return new Injector.Injected(
        ran,
        machine.nodes() + " got SIGTERM",
        () -> {
          for (Node node : machine.nodes()) {
            Deadline.await(
                history,
                Promise.OPERATIONS_END,
                "for " + node + " to stop",
                () -> node.hasExited() ? Optional.empty() : Optional.of("it runs on"));
          }
          machine.kill();
          machine.start();
        });
  }

  private Deadline.Work beginReplacing(Node voter, String address) {
    return begin("POST", "/voters/replace", Map.of("name", voter.toString(), "address", address));
  }

  /** Keeps sending the request in the background. The result waits for it to succeed. */
  private Deadline.Work begin(String method, String path, Map<String, String> body) {
    var request = new FutureTask<>(() -> client.administer(method, path, body));
    Thread.ofPlatform().name("operator").daemon().start(request);
    String what = method + " " + path + " " + body;
    return () -> {
      Deadline.Trouble pending =
          () -> request.isDone() ? Optional.empty() : Optional.of("no final reply");
      if (Deadline.await(history, Promise.OPERATIONS_END, "for " + what, pending)) {
        Reply reply = request.resultNow();
        history.observe(Promise.ONLY_RETRYABLE_ERRORS, reply.succeeded(), what + ": " + reply);
      }
      request.cancel(true);
    };
  }
}
