package io.spinecut.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import io.spinecut.checker.history.Reply;
import io.spinecut.checker.load.Unanswered;
import org.junit.jupiter.api.Test;

class UnansweredTest {
  private final Unanswered unanswered = new Unanswered();

  private void note(String coordinator, long start, long end, int status) {
    unanswered.note(new Reply(coordinator, start, end, status, new TextNode("timeout")));
  }

  @Test
  void onlyACoordinatorThatWasDownIsExcused() {
    note("live", 1, 2, 429);
    note("killed", 5, 15, 0);
    note("killed", 15, 25, 0);
    unanswered.excuse("killed", 10, 20);
    assertThat(unanswered.summary(0)).isEmpty();

    note("killed", 1, 9, 0);
    note("killed", 21, 30, 0);
    note("live", 12, 18, 0);
    unanswered.excuse("killed", 10, 20);
    assertThat(unanswered.summary(0)).get().asString().startsWith("3 requests got no reply");
  }
}
