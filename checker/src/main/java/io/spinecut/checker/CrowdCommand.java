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
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Machine;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import picocli.CommandLine.Command;

/** Paused workers keep the queries from ending, so that a coordinator's few places fill. */
@Command(name = "crowd", description = "Flood a coordinator as one user, and ask as another.")
final class CrowdCommand extends RecordingCommand {
  private static final String DOCUMENT = "crowded";
  private static final int PLACES = 4;
  private static final int LINE = 8;

  private final Random random = new Random();

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    random.setSeed(seed);
    String limits = "queries.running=%d\nqueries.waiting=%d".formatted(PLACES, LINE);
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, limits, history)) {
      Recipe recipe = new Recipe(Recipe.Shape.SAWTOOTH, false, 10_000, seed);
      if (awaitStart(rig) && store(rig, DOCUMENT, recipe).isPresent()) {
        Deadline.observe(
            history,
            Promise.RECOVERS_UNATTENDED,
            "the queries end",
            Deadline.LIMIT,
            () -> run(rig));
      }
    }
  }

  private void run(Rig rig) throws IOException, InterruptedException {
    History history = rig.api().history();
    String url = rig.machines().getFirst().url();
    Api greedy = rig.api().as(newToken(rig, "greedy").path("token").asText());
    JsonNode token = newToken(rig, "modest");
    Api modest = rig.api().as(token.path("token").asText());
    for (Api user : List.of(greedy, modest)) {
      awaitToken(user, true);
      while (user.ask(url, ask(), true, 3_000).undecided()) {
        Thread.sleep(150);
      }
    }
    long start = history.now();
    boolean paused = true;
    for (Machine machine : rig.machines()) {
      paused &= machine.worker().pause();
    }
    List<Ask> flood = new ArrayList<>();
    int refused = 0;
    while (flood.size() < 2 * (PLACES + LINE)) {
      flood.add(ask());
      refused += greedy.ask(url, flood.getLast(), true, 0).status() == 429 ? 1 : 0;
    }
    JsonNode held = rig.api().status(url).body().path("queries");
    history.observe(
        Promise.FAIR_ADMISSION,
        held.path("running").asInt() < PLACES && held.path("queued").asInt() <= LINE,
        "one user holds " + held);
    Ask polite = ask();
    Reply admitted = modest.ask(url, polite, true, 100);
    history.observe(
        Promise.FAIR_ADMISSION,
        admitted.status() == 202 && !admitted.body().at("/progress/queued").asBoolean(),
        "another user got " + admitted);
    Ask hurried = ask();
    Reply late = modest.hurry(url, hurried, 500);
    history.observe(
        Promise.DEADLINES_HOLD,
        late.code().equals("DEADLINE_EXCEEDED"),
        "with 500 ms, behind a full line: " + late);
    for (Machine machine : rig.machines()) {
      machine.worker().resume();
    }
    history.add(
        new Event.Injection(
            "flood", url, start, history.now(), paused && refused > 0, refused + " got 429"));
    for (Ask ask : flood) {
      new Client(greedy, random).query(ask);
    }
    new Client(modest, random).query(polite);
    new Client(modest, random).query(hurried);
    new Client(rig.api(), random)
        .administer("DELETE", "/tokens/" + token.path("id").asText(), Map.of());
    awaitToken(modest, false);
  }

  private JsonNode newToken(Rig rig, String user) throws InterruptedException {
    return new Client(rig.api(), random)
        .administer("POST", "/tokens", Map.of("user", user, "role", "read"))
        .body();
  }

  /** Waits until every coordinator accepts the user's token, or every one refuses it. */
  private static void awaitToken(Api user, boolean accepted) throws InterruptedException {
    for (String url : user.urls()) {
      while (user.status(url).status() != (accepted ? 200 : 401)) {
        Thread.sleep(150);
      }
    }
  }

  /** A question on a name that the document lacks would be answered with every worker paused. */
  private Ask ask() {
    return Client.newAsk(DOCUMENT, false, Question.drawWithoutFields(random), 0);
  }
}
