package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.storage.proto.FillRequest;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of a pass that brings {@link OpenFiles} back to three machines that stay. It deletes
 * nothing: a surplus copy goes with the rest when its upload ends.
 */
final class OpenFileRepairs {
  private static final Logger LOG = LoggerFactory.getLogger(OpenFileRepairs.class);

  /** A batch ends after the file that takes it past one of these. */
  private static final long BATCH_BYTES = 64 << 20;

  private static final int BATCH_FILES = 64;

  /** Files of one upload on the same workers. */
  private record Origin(Holding holding, List<Member> holders, List<Member> staying) {}

  private record Batch(Origin origin, List<FileName> files) {
    long bytes() {
      return files.stream().mapToLong(FileName::length).sum();
    }
  }

  private final Peers peers;
  private final Survey survey;
  private final Setbacks setbacks;
  private final Receivers receivers;
  private final Map<Member, List<Batch>> queues = new LinkedHashMap<>();

  /** Each pass draws other targets, so it goes round one that fails. */
  private final SplittableRandom random;

  OpenFileRepairs(Peers peers, Survey survey, Setbacks setbacks, Receivers receivers) {
    this.peers = peers;
    this.survey = survey;
    this.setbacks = setbacks;
    this.receivers = receivers;
    this.random = new SplittableRandom(peers.concurrency().nanoTime());
  }

  /** Returns whether anything was copied. */
  boolean run(OpenFiles open, Fills fills) {
    Map<Origin, Batch> unfinished = new LinkedHashMap<>();
    open.files()
        .forEach((file, seen) -> {
          if (isDue(seen)) {
            var origin = new Origin(Holdings.drafts(file.upload()), seen.holders(), seen.staying());
            Batch batch =
                unfinished.computeIfAbsent(origin, _ -> new Batch(origin, new ArrayList<>()));
            batch.files.add(file.name());
            if (batch.files.size() == BATCH_FILES || batch.bytes() >= BATCH_BYTES) {
              unfinished.remove(origin);
              assign(batch);
            }
          }
        });
    unfinished.values().forEach(this::assign);
    Map<Long, Supplier<Boolean>> jobs = new LinkedHashMap<>();
    queues.forEach((worker, queue) -> jobs.put(worker.getDiskId(), () -> run(worker, queue)));
    return fills.run(jobs);
  }

  /** A drain waits for nothing. A missing copy may be on its way, or on a worker that restarts. */
  private boolean isDue(OpenFiles.Sighting file) {
    long copies = Spread.machines(file.holders());
    return file.isShort()
        && copies > 0
        && (copies >= Conventions.COPIES || setbacks.hasWaited(file.sinceNanos(), copies));
  }

  private void assign(Batch batch) {
    long space = Receivers.space(batch.bytes(), batch.files.size());
    List<Member> team = new ArrayList<>(batch.origin.staying);
    while (Spread.machines(team) < Conventions.COPIES) {
      Optional<Member> target =
          receivers.next(team, survey.receivers(), space, _ -> random.nextDouble());
      if (target.isEmpty()) {
        return;
      }
      team.add(target.get());
      receivers.promise(target.get().getDiskId(), space);
      queues.computeIfAbsent(target.get(), _ -> new ArrayList<>()).add(batch);
    }
  }

  private boolean run(Member worker, List<Batch> queue) {
    long start = peers.concurrency().nanoTime();
    boolean filled = false;
    for (Batch batch : queue) {
      if (peers.concurrency().nanoTime() - start > Fills.PASS_NANOS) {
        break;
      }
      try {
        fill(worker, batch);
        filled = true;
      } catch (SpinecutException e) {
        String upload = batch.origin.holding.getUpload();
        LOG.warn(
            "{} could not be given files of upload {}: {}", worker.getId(), upload, e.getMessage());
        if (!e.code().equals("NO_SOURCE")) {
          setbacks.doubt(worker.getDiskId());
          break;
        }
      }
    }
    return filled;
  }

  private void fill(Member worker, Batch batch) {
    Holding holding = batch.origin.holding;
    FillRequest.Builder request =
        FillRequest.newBuilder()
            .setTarget(Holdings.target(worker.getDiskId(), holding))
            .setBytesPerSecond(peers.settings().repairBytesPerSecond());
    batch.files.forEach(file -> request.addFiles(file.toString()));
    batch.origin.holders.forEach(
        it -> request.addSources(Holdings.source(it.getAddress(), holding)));
    peers.storage(worker).fill(request.build());
  }
}
