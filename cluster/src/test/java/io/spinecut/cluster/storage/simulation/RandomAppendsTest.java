package io.spinecut.cluster.storage.simulation;

import static io.spinecut.cluster.storage.simulation.GrowingDocument.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.Targets;
import io.spinecut.cluster.storage.VersionInfo;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The compaction of chains and bushy trees that have had appends of any size, anywhere. */
final class RandomAppendsTest {
  private static final Pattern TAG = Pattern.compile("<(/?)\\w+>");
  private static final List<Integer> NODES = List.of(1, 5, 30, 30, 600);

  private final GrowingDocument document = new GrowingDocument(1, 5);
  private int keys;

  @AfterEach
  void stop() {
    document.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 10, 11})
  void aVersionIsCompactedOnceForItsGapsAndOnceMoreForALaterRetention(int seed) {
    var random = new Random(seed);
    String text = "<r>" + tree(random, 3_000) + "</r>";
    send(text, Optional.empty());
    for (int append = 0; append < 12; append++) {
      text = appendAnywhere(text, tree(random, NODES.get(random.nextInt(NODES.size()))), random);
    }
    List<String> compactions = Conventions.compactions(document.latest().getUploadId());

    document.settle();
    assertThat(document.latest().getUploadId()).isEqualTo(compactions.getFirst());

    document.catalog.setRetention(NAME, 1);
    document.settle();
    Version kept = document.latest();
    assertThat(kept.getUploadId()).isIn(compactions.subList(0, 2));
    assertThat(3 * storedBytes()).isLessThanOrEqualTo(4 * VersionInfo.of(kept).storedBytes());
    document.invariants.exact(kept, Sample.xml(text));
  }

  private long storedBytes() {
    return document.coordinator.peers().view().placements().stream()
        .flatMap(it -> it.getGroupsList().stream())
        .mapToLong(Group::getBytes)
        .sum();
  }

  private static String tree(Random random, int nodes) {
    int mostClosed = random.nextInt(3);
    StringBuilder text = new StringBuilder();
    int depth = 0;
    for (int node = 0; node < nodes; node++) {
      int closed = Math.min(++depth, random.nextInt(mostClosed + 1));
      text.append("<node>").append("</node>".repeat(closed));
      depth -= closed;
    }
    return text + "</node>".repeat(depth);
  }

  /** Returns the text that the document then has. */
  private String appendAnywhere(String text, String content, Random random) {
    List<MatchResult> tags = TAG.matcher(text).results().toList();
    int target = 1 + random.nextInt(tags.size() / 2);
    Deque<Integer> open = new ArrayDeque<>();
    int position = 0;
    for (MatchResult tag : tags) {
      if (tag.group(1).isEmpty()) {
        open.push(++position);
      } else if (open.pop() == target) {
        document.cluster.target = new Targets.Element(target, open.size() + 1);
        send("<w>" + content + "</w>", Optional.of("(//*)[" + target + "]"));
        return text.substring(0, tag.start()) + content + text.substring(tag.start());
      }
    }
    throw new IllegalStateException("no element " + target);
  }

  private void send(String source, Optional<String> under) {
    String key = "key" + keys++;
    new Client(document.cluster, Sample.xml(source), NAME, key, under).start(Duration.ZERO).join();
  }
}
