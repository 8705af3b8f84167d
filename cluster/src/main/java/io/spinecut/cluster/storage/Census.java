package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a coordinator's {@link OpenFiles} fresh. It lists a folder only when an inventory shows
 * that it has changed.
 */
public final class Census {
  static final long LEAST_REST_NANOS = Duration.ofMillis(500).toNanos();

  private record Listing(List<FileName> files, long digest) {}

  private volatile OpenFiles latest = OpenFiles.UNKNOWN;
  private volatile Map<Target, Listing> listings = Map.of();
  private volatile boolean lacksCopies;
  private @Nullable Long surveyedNanos;
  private long seenRevision = -1;
  private @Nullable Long takenNanos;

  public OpenFiles latest() {
    return latest;
  }

  /**
   * Call it often, from one thread. It looks more often after a change, or while a file is short.
   */
  public void tick(Peers peers) {
    long revision = peers.view().revision();
    List<Member> members = peers.view().members();
    boolean urgent =
        revision != seenRevision || members.stream().anyMatch(this::isUnheard) || lacksCopies;
    long rest =
        urgent
            ? Math.max(LEAST_REST_NANOS, Survey.REST_NANOS_PER_MEMBER * members.size())
            : peers.settings().healInterval().toNanos();
    if (!members.isEmpty()
        && (takenNanos == null || peers.concurrency().nanoTime() - takenNanos >= rest)) {
      takenNanos = peers.concurrency().nanoTime();
      var _ = take(members, Survey.ofDrafts(members, peers), peers);
      seenRevision = revision;
    }
  }

  private boolean isUnheard(Member member) {
    return member.getRole() == Member.Role.WORKER
        && !MemberStates.isDead(member)
        && !latest.answered().contains(member.getDiskId());
  }

  /** Completes a survey of these members with the names of their files. */
  OpenFiles take(List<Member> members, Survey survey, Peers peers) {
    List<Survey.Report> reports = List.copyOf(survey.reports());
    OpenFiles before = latest;
    Set<String> open = openUploads(reports, before, peers);
    List<Optional<Map<Target, Listing>>> answers =
        open.isEmpty()
            ? reports.stream().map(_ -> Optional.of(Map.<Target, Listing>of())).toList()
            : peers.concurrency().map(reports, Survey.WIDTH, report -> list(report, open, peers));
    Map<Target, Listing> listed = new HashMap<>();
    Map<OpenFiles.File, List<Member>> holders = new LinkedHashMap<>();
    Set<Long> answered = new HashSet<>();
    for (int at = 0; at < reports.size(); at++) {
      Member worker = reports.get(at).member();
      answers
          .get(at)
          .ifPresent(folders -> {
            answered.add(worker.getDiskId());
            listed.putAll(folders);
            folders.forEach((folder, listing) -> {
              for (FileName name : listing.files) {
                var file = new OpenFiles.File(folder.getHolding().getUpload(), name);
                holders.computeIfAbsent(file, _ -> new ArrayList<>()).add(worker);
              }
            });
          });
    }
    boolean calm =
        answered.equals(before.answered())
            && Spread.machines(survey.receivers()) >= Conventions.COPIES;
    Set<Long> draining =
        members.stream()
            .filter(MemberStates::isDraining)
            .map(Member::getDiskId)
            .collect(Collectors.toSet());
    Set<Long> silent =
        members.stream()
            .map(Member::getDiskId)
            .filter(disk -> !answered.contains(disk))
            .collect(Collectors.toSet());
    before
        .files()
        .forEach((file, last) -> {
          if (last.settled() && open.contains(file.upload()) && !absent(last, silent).isEmpty()) {
            holders.putIfAbsent(file, List.of());
          }
        });
    var found = new OpenFiles(sightings(holders, before, silent, calm, peers), draining, answered);
    publish(found, listed, survey.startNanos);
    return found;
  }

  /** Several threads take surveys, and a slow one must not replace a later one. */
  private synchronized void publish(OpenFiles found, Map<Target, Listing> listed, long nanos) {
    if (surveyedNanos == null || nanos - surveyedNanos >= 0) {
      surveyedNanos = nanos;
      listings = listed;
      lacksCopies = found.lackCopies();
      latest = found;
    }
  }

  private static List<Member> absent(OpenFiles.Sighting last, Set<Long> silent) {
    return Stream.concat(last.holders().stream(), last.absent().stream())
        .filter(worker -> silent.contains(worker.getDiskId()))
        .toList();
  }

  private static Set<String> openUploads(
      List<Survey.Report> reports, OpenFiles before, Peers peers) {
    Stream<String> reported =
        reports.stream()
            .flatMap(report -> report.entries().keySet().stream())
            .filter(Holdings::isDrafts)
            .map(Holding::getUpload);
    List<String> uploads =
        Stream.concat(reported, before.files().keySet().stream().map(OpenFiles.File::upload))
            .filter(upload -> !Holdings.isScratch(upload))
            .distinct()
            .toList();
    List<Upload.State> states =
        uploads.isEmpty() ? List.of() : peers.catalog().uploadStates(uploads);
    return IntStream.range(0, uploads.size())
        .filter(at -> states.get(at) == Upload.State.OPEN)
        .mapToObj(uploads::get)
        .collect(Collectors.toSet());
  }

  private Optional<Map<Target, Listing>> list(Survey.Report report, Set<String> open, Peers peers) {
    Map<Target, Listing> folders = new LinkedHashMap<>();
    for (Inventory.Entry entry : report.entries().values()) {
      Holding holding = entry.getHolding();
      if (!Holdings.isDrafts(holding) || !open.contains(holding.getUpload())) {
        continue;
      }
      Target folder = Holdings.target(report.member().getDiskId(), holding);
      Listing listing = listings.get(folder);
      if (listing == null || listing.digest == 0 || listing.digest != entry.getOpenDigest()) {
        try {
          List<FileName> files = peers.storage(report.member()).list(holding);
          listing = new Listing(files, FileName.openDigest(files));
        } catch (SpinecutException unreachable) {
          return Optional.empty();
        }
      }
      folders.put(folder, listing);
    }
    return Optional.of(folders);
  }

  /**
   * A new file that is short has time to be copied, but only in a calm: the same disks have
   * answered as last time, and there is room for three copies. Otherwise it may be old, or stay
   * short.
   */
  private static Map<OpenFiles.File, OpenFiles.Sighting> sightings(
      Map<OpenFiles.File, List<Member>> holders,
      OpenFiles before,
      Set<Long> silent,
      boolean calm,
      Peers peers) {
    long now = peers.concurrency().nanoTime();
    Duration grace = calm ? peers.settings().healInterval() : Duration.ZERO;
    Map<OpenFiles.File, OpenFiles.Sighting> sightings = new LinkedHashMap<>();
    holders.forEach((file, workers) -> {
      boolean isShort = new OpenFiles.Sighting(workers, List.of(), now, false).isShort();
      OpenFiles.Sighting last = before.files().get(file);
      long since = last != null && last.isShort() == isShort ? last.sinceNanos() : now;
      boolean settled =
          !isShort || last != null && last.settled() || now - since >= grace.toNanos();
      List<Member> absent = last == null ? List.of() : absent(last, silent);
      sightings.put(file, new OpenFiles.Sighting(workers, absent, since, settled));
    });
    return sightings;
  }
}
