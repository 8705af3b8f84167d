package io.spinecut.checker.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.spinecut.checker.history.Reply;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** The requests that got no reply. */
public final class Unanswered {
  private final Queue<Reply> all = new ConcurrentLinkedQueue<>();

  public void note(Reply reply) {
    if (reply.status() == 0) {
      all.add(reply);
    }
  }

  /** Forgets those that were with this coordinator at some time while it was down. */
  public void excuse(String coordinator, long from, long until) {
    all.removeIf(
        it -> it.coordinator().equals(coordinator) && it.end() >= from && it.start() <= until);
  }

  /** How many there are, when they were sent after {@code start} and why, unless there are none. */
  public Optional<String> summary(long start) {
    List<Reply> replies = List.copyOf(all);
    Map<Long, Long> bySecond =
        replies.stream()
            .collect(
                groupingBy(
                    it -> TimeUnit.MICROSECONDS.toSeconds(it.start() - start),
                    TreeMap::new,
                    counting()));
    Map<String, Long> byCause =
        replies.stream().collect(groupingBy(it -> it.body().asText(), TreeMap::new, counting()));
    return replies.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%d requests got no reply: %s, by second %s"
                .formatted(replies.size(), byCause, bySecond));
  }
}
