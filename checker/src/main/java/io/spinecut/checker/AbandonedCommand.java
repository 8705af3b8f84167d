package io.spinecut.checker;

import io.spinecut.checker.history.History;
import io.spinecut.checker.history.Promise;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.load.Ask;
import io.spinecut.checker.load.Client;
import io.spinecut.checker.load.Deadline;
import io.spinecut.checker.load.Saved;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.rig.Copies;
import io.spinecut.checker.rig.Rig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import picocli.CommandLine.Command;

/** It takes as long as the hold of an unanswered query, which no other run waits out. */
@Command(
    name = "abandoned",
    description = "Leave two queries unanswered for eleven minutes, under rm and retention.")
final class AbandonedCommand extends RecordingCommand {
  private static final Duration PAST_THE_HOLD = Duration.ofMinutes(11);

  @Override
  void record(Path folder, History history) throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, SMALL_SLICE_BYTES, history)) {
      if (!awaitStart(rig)) {
        return;
      }
      Client client = new Client(rig.api(), new Random(seed));
      Saved trimmed = store(rig, "trimmed", recipe(1)).orElseThrow();
      var _ = store(rig, "removed", recipe(2)).orElseThrow();
      Ask waiting = abandon(rig, "trimmed");
      abandon(rig, "removed");
      var _ = store(rig, "trimmed", recipe(3)).orElseThrow();
      client.retain("trimmed", 1);
      client.remove("removed");
      Thread.sleep(PAST_THE_HOLD);

      Reply reply = client.query(waiting);
      history.observe(
          Promise.ONLY_RETRYABLE_ERRORS,
          reply.succeeded() && reply.version() == trimmed.version(),
          "the query whose version retention took: " + reply);
      client.remove("trimmed");
      Deadline.await(
          history,
          Promise.REMOVED_FILES_ARE_FREED,
          "after an abandoned query's hold",
          () -> Copies.leftover(rig.machines()));
    }
  }

  /** Returns a query that was pinned, and then stopped by its deadline. */
  private static Ask abandon(Rig rig, String document) throws InterruptedException {
    while (true) {
      Ask ask = Client.newAsk(document, false, new Question(Question.Kind.UP_AND_DOWN, 0), 0);
      Reply reply = rig.api().hurry(rig.machines().getFirst().url(), ask, 1);
      if (reply.code().equals("DEADLINE_EXCEEDED")) {
        return ask;
      }
    }
  }

  private Recipe recipe(int number) {
    return new Recipe(Recipe.Shape.SAWTOOTH, false, 200_000, seed + number);
  }
}
