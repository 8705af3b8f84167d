package io.spinecut.cluster.scheduler;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.scheduler.proto.Failure;
import io.spinecut.cluster.scheduler.proto.TaskResults;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns one call's results into an outcome for each of its {@link Bundles}, once all of that
 * bundle's tasks have ended. A slot is thus filled by one worker's attempt, whole or not at all.
 */
final class Replies {
  private final Bundles bundles;
  private final boolean labelled;
  private final Map<Integer, Unfinished> unfinished = new HashMap<>();

  /** Tasks mostly end in order, so the next result is likely to be of this bundle too. */
  private @Nullable Unfinished latest;

  Replies(SuperstepRun run) {
    this.bundles = run.bundles;
    this.labelled = run.superstep.mergeable();
  }

  /** The outcomes of the bundles that this batch completes. A parcel counts once it is here. */
  synchronized List<Outcome> add(TaskResults batch) {
    List<Outcome> outcomes = new ArrayList<>();
    TaskResults.Packed packed = batch.getPacked();
    for (int at = 0, from = 0; at < packed.getSlotsCount(); from = packed.getEnds(at++)) {
      ByteString output = packed.getOutputs().substring(from, packed.getEnds(at));
      add(packed.getSlots(at), output, output.size(), packed.getNanos(at), outcomes);
    }
    for (TaskResults.Result result : batch.getResultsList()) {
      if (result.hasFailure()) {
        bundleAt(result.getSlot()).fail(result.getSlot(), result.getFailure());
      }
      if (result.getParcelBytes() <= result.getOutput().size()) {
        ByteString output = labelled ? Tally.label(result) : result.getOutput();
        int unmerged = result.getUnmergedBytes() > 0 ? result.getUnmergedBytes() : output.size();
        add(result.getSlot(), output, unmerged, result.getNanos(), outcomes);
      }
    }
    return outcomes;
  }

  private void add(
      int place, ByteString output, int unmergedBytes, long nanos, List<Outcome> outcomes) {
    Unfinished bundle = bundleAt(place);
    if (bundle.outputs[place - bundle.firstPlace] == null) {
      bundle.outputs[place - bundle.firstPlace] = output;
      bundle.nanos += nanos;
      bundle.unmergedBytes += unmergedBytes;
      if (++bundle.ended == bundle.outputs.length) {
        unfinished.remove(bundle.index);
        latest = null;
        outcomes.add(bundle.outcome());
      }
    }
  }

  private Unfinished bundleAt(int place) {
    if (latest == null || !latest.has(place)) {
      latest = unfinished.computeIfAbsent(bundles.bundleAt(place), Unfinished::new);
    }
    return latest;
  }

  private final class Unfinished {
    final int index;
    final int firstPlace;
    final ByteString[] outputs;
    int ended;
    long nanos;
    int unmergedBytes;
    private @Nullable Failure failure;
    private int failedPlace = Integer.MAX_VALUE;

    Unfinished(int index) {
      this.index = index;
      firstPlace = bundles.firstPlace(index);
      outputs = new ByteString[bundles.size(index)];
    }

    boolean has(int place) {
      return place >= firstPlace && place < firstPlace + outputs.length;
    }

    /** The first task's failure counts, in whatever order they come. */
    void fail(int place, Failure cause) {
      if (place < failedPlace) {
        failedPlace = place;
        failure = cause;
      }
    }

    Outcome outcome() {
      return failure != null
          ? new Outcome.Failed(index, Failures.decode(failure))
          : new Outcome.Output(index, Bundles.join(outputs), nanos, unmergedBytes);
    }
  }
}
