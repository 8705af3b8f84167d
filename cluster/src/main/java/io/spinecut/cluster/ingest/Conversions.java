package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Concurrency.Pending;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts the versions that an earlier release stored, one at a time. A lease keeps the work on
 * one coordinator, but any number are safe at once: they write the same files, and one switches.
 */
public final class Conversions implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Conversions.class);
  private static final String LEASE = "conversion";

  /** The longest rest, in healing intervals. It doubles after each pass that converts nothing. */
  private static final int LONGEST_REST = 8;

  private final String node;
  private final Services services;
  private final Peers peers;
  private final Manifests manifests;
  private volatile boolean stopped;
  private @Nullable Pending<Boolean> running;
  private long dueNanos;
  private int rest;
  private int rested;

  Conversions(String node, Services services, Manifests manifests) {
    this.node = node;
    this.services = services;
    this.peers = services.peers();
    this.manifests = manifests;
    this.dueNanos = peers.concurrency().nanoTime();
  }

  /** Call it often, from one thread. While this node has the lease, it keeps a pass going. */
  public void tick() {
    Duration interval = peers.settings().healInterval();
    long now = peers.concurrency().nanoTime();
    if (now - dueNanos < 0) {
      return;
    }
    dueNanos = now + interval.toNanos();
    if (Backlog.of(peers.view()).placements().isEmpty()) {
      return;
    }
    stopped = !peers.acquireLease(LEASE, node);
    Pending<Boolean> last = running;
    if (last != null && last.isDone()) {
      running = null;
      rested = 0;
      rest = Math.clamp(2L * rest, 1, LONGEST_REST);
      rest = last.join() ? 0 : rest;
    }
    if (!stopped && running == null && ++rested >= rest) {
      running = peers.concurrency().fork(this::pass);
    }
  }

  /**
   * Returns whether it switched any version. Those that are converted already go first: after a
   * restore their old files may be gone, and queries wait for them.
   */
  public boolean pass() {
    peers.view().refresh();
    Backlog backlog = Backlog.of(peers.view());
    List<Placement> left = new ArrayList<>(backlog.placements());
    if (left.isEmpty()) {
      return false;
    }
    left.sort(mostWantedFirst());
    ConvertedFiles found = ConvertedFiles.survey(peers, left);
    if (found.workers().stream().map(Member::getId).noneMatch(backlog.olderNodes()::contains)) {
      left.removeIf(placement -> attempt(placement, found, Conversion::adopt));
    }
    if (peers.settings().converts() && backlog.olderNodes().isEmpty()) {
      left.removeIf(placement ->
          attempt(placement, ConvertedFiles.survey(peers, List.of(placement)), Conversion::run));
    }
    return left.size() < backlog.placements().size();
  }

  /** A query on old chunks costs about as much as converting them, and most read the latest. */
  private Comparator<Placement> mostWantedFirst() {
    Set<String> latest =
        peers.catalog().documents().stream()
            .map(document -> document.getLatest().getUploadId())
            .collect(Collectors.toSet());
    return Comparator.comparing((Placement each) -> !latest.contains(each.getUploadId()))
        .thenComparingLong(each -> each.getGroupsList().stream().mapToLong(Group::getBytes).sum());
  }

  private boolean attempt(Placement placement, ConvertedFiles found, Predicate<Conversion> work) {
    String upload = placement.getUploadId();
    try {
      // Asked after the survey, so what that found was not placed by a rival's switch.
      return !stopped
          && peers
              .catalog()
              .upload(upload)
              .filter(record -> record.getState() == Upload.State.COMMITTED)
              .map(record ->
                  new Conversion(
                      services, manifests, record.getVersion(), placement, found, () -> stopped))
              .filter(work)
              .isPresent();
    } catch (SpinecutException e) {
      LOG.warn("Upload {} is not converted yet, and stays in use: {}", upload, e.getMessage());
      return false;
    }
  }

  /** A pass that is running ends after the chunks at hand. */
  @Override
  public void close() {
    stopped = true;
  }
}
