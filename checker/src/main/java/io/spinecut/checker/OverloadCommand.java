package io.spinecut.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.spinecut.checker.history.Event;
import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.load.Api;
import io.spinecut.checker.load.Ask;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Unanswered;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;

/** Many users ask for far more than the cluster can do, and a machine is killed meanwhile. */
@Command(name = "overload", description = "Have a crowd ask for too much, and kill a machine.")
final class OverloadCommand extends RecordingCommand {
  private static final String DOCUMENT = "overloaded";
  private static final int USERS = 100;
  private static final int CLIENTS = 800;
  private static final Duration REST = Duration.ofSeconds(1);
  private static final Duration PHASE = Duration.ofSeconds(20);

  /** Less than the clients could put on a coordinator, which has places for 64 and a long line. */
  private static final int MOST_HELD = 64;

  private static final int ASKED_AGAIN = 50;

  private final AtomicBoolean over = new AtomicBoolean();
  private final AtomicInteger answered = new AtomicInteger();

  /** Those that came within the second that a first request waits. */
  private final AtomicInteger answeredAtOnce = new AtomicInteger();

  private final Queue<Refused> refused = new ConcurrentLinkedQueue<>();

  private final Unanswered unanswered = new Unanswered();

  private record Refused(Api user, Ask ask) {}

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, history)) {
      Recipe recipe = new Recipe(Recipe.Shape.SAWTOOTH, false, 50_000, seed);
      if (awaitStart(rig) && store(rig, DOCUMENT, recipe).isPresent()) {
        Deadline.observe(
            history,
            Promise.RECOVERS_UNATTENDED,
            "the overload ends",
            Deadline.LIMIT.multipliedBy(2),
            () -> run(rig));
      }
    }
  }

  private void run(Rig rig) throws IOException, InterruptedException {
    History history = rig.api().history();
    Random random = new Random(seed);
    Api quiet = newUser(rig, "quiet", random);
    List<Api> users = new ArrayList<>();
    while (users.size() < USERS) {
      users.add(newUser(rig, "crowd-" + users.size(), random));
    }
    Machine victim = rig.machines().get(random.nextInt(rig.machines().size()));
    long start = history.now();
    long killedAt;
    try (ExecutorService collectors = Executors.newVirtualThreadPerTaskExecutor();
        ExecutorService crowd = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int client = 0; client < CLIENTS; client++) {
          Api user = users.get(client % USERS);
          Random own = new Random(random.nextLong());
          var _ = crowd.submit(() -> press(user, own, collectors));
        }
        watch(rig, quiet, random, "with every machine");
        killedAt = history.now();
        boolean killed = victim.voter().kill();
        killed &= victim.worker().kill();
        watch(rig, quiet, random, "without one");
        victim.start();
        history.add(
            new Event.Injection("kill", victim.url(), killedAt, history.now(), killed, "SIGKILL"));
      } finally {
        over.set(true);
      }
    }
    unanswered.excuse(victim.url(), killedAt, history.now());
    Optional<String> silence = unanswered.summary(start);
    history.observe(
        Promise.NO_COLLAPSE, silence.isEmpty(), silence.orElse("every request gets a reply"));
    history.add(
        new Event.Injection(
            "overload",
            "all",
            start,
            history.now(),
            refused.size() > answered.get(),
            refused.size() + " got 429, and " + answered + " an answer"));
    for (Refused each : refused.stream().limit(ASKED_AGAIN).toList()) {
      new Client(each.user, random).query(each.ask);
    }
    Deadline.await(
        history, Promise.RECOVERS_UNATTENDED, "afterwards", () -> rig.trouble(rig.machines()));
  }

  /** Sends new queries until the end, without waiting for their answers. */
  private boolean press(Api user, Random random, ExecutorService collectors)
      throws InterruptedException {
    while (!over.get()) {
      Thread.sleep(random.nextLong(2 * REST.toMillis()));
      Ask ask = ask(random);
      Reply reply = user.ask(user.urls().get(random.nextInt(user.urls().size())), ask, true, 1_000);
      if (reply.status() == 200) {
        answeredAtOnce.incrementAndGet();
      }
      var _ = collectors.submit(() -> collect(user, ask, reply));
    }
    return true;
  }

  private Reply collect(Api user, Ask ask, Reply first) throws InterruptedException {
    Reply reply = first;
    while (reply.status() == 202) {
      reply = user.ask(reply.coordinator(), ask, true, 3_000);
    }
    unanswered.note(reply);
    if (reply.status() == 429) {
      refused.add(new Refused(user, ask));
    } else if (reply.status() == 200) {
      answered.incrementAndGet();
    }
    return reply;
  }

  /** Once the overload has lasted, answers must still come, and little may be in hand. */
  private void watch(Rig rig, Api quiet, Random random, String when) throws InterruptedException {
    History history = rig.api().history();
    Thread.sleep(PHASE);
    int before = answered.get();
    int atOnceBefore = answeredAtOnce.get();
    Deadline.observe(
        history,
        Promise.FAIR_ADMISSION,
        "a quiet user is answered, " + when,
        PHASE,
        () -> new Client(quiet, random).query(ask(random)));
    Thread.sleep(PHASE.dividedBy(4));
    history.observe(
        Promise.NO_COLLAPSE, answered.get() > before, "the crowd gets answers, " + when);
    int atOnce = answeredAtOnce.get() - atOnceBefore;
    history.observe(
        Promise.NO_COLLAPSE,
        atOnce > 0,
        "the crowd gets %d answers within a second, %s".formatted(atOnce, when));
    for (String url : rig.api().urls()) {
      JsonNode held = rig.api().status(url).body().path("queries");
      history.observe(
          Promise.NO_COLLAPSE,
          held.path("running").asInt() + held.path("queued").asInt() <= MOST_HELD,
          url + " holds " + held + ", " + when);
    }
  }

  private static Api newUser(Rig rig, String name, Random random) throws InterruptedException {
    Reply made =
        new Client(rig.api(), random)
            .administer("POST", "/tokens", Map.of("user", name, "role", "read"));
    return rig.api().as(made.body().path("token").asText());
  }

  private static Ask ask(Random random) {
    return Client.newAsk(DOCUMENT, false, Question.draw(random), 0);
  }
}
