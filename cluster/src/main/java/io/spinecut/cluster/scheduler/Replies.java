package io.spinecut.cluster.scheduler;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns one call's results into an outcome for each of its {@link Bundles}, once all of that
 * bundle's tasks have ended. A slot is thus filled by one worker's attempt, whole or not at all.
 */
final class Replies {
  private final Bundles bundles;
  private final boolean labelled;
  private final Map<Integer, TaskResults.Result[]> unfinished = new HashMap<>();

  Replies(SuperstepRun run) {
    this.bundles = run.bundles;
    this.labelled = run.superstep.mergeable();
  }

  /** The outcomes of the bundles that this batch completes. A parcel counts once it is here. */
  synchronized List<Outcome> add(TaskResults batch) {
    List<Outcome> outcomes = new ArrayList<>();
    for (TaskResults.Result result : batch.getResultsList()) {
      if (result.getParcelBytes() > result.getOutput().size()) {
        continue;
      }
      int bundle = bundles.bundleAt(result.getSlot());
      TaskResults.Result[] results =
          unfinished.computeIfAbsent(bundle, key -> new TaskResults.Result[bundles.size(key)]);
      results[bundles.indexInBundle(result.getSlot())] = result;
      if (isFull(results)) {
        unfinished.remove(bundle);
        outcomes.add(outcome(bundle, results));
      }
    }
    return outcomes;
  }

  /** Tasks mostly end in order, so the last is the likeliest to be missing. */
  private static boolean isFull(TaskResults.Result[] results) {
    int left = results.length;
    while (left > 0 && results[left - 1] != null) {
      left--;
    }
    return left == 0;
  }

  private Outcome outcome(int bundle, TaskResults.Result[] results) {
    ByteString[] outputs = new ByteString[results.length];
    long nanos = 0;
    for (int at = 0; at < results.length; at++) {
      if (results[at].hasFailure()) {
        return new Outcome.Failed(bundle, Failures.decode(results[at].getFailure()));
      }
      outputs[at] = labelled ? Tally.label(results[at]) : results[at].getOutput();
      nanos += results[at].getNanos();
    }
    return new Outcome.Output(bundle, Bundles.join(outputs), nanos);
  }
}
