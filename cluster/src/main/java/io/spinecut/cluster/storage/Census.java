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
import java.util.LinkedHashSet;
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

  private record Listing(List<FileName> files, long digest, long openDigest) {
    Listing(List<FileName> files) {
      this(files, FileName.digest(files), FileName.openDigest(files));
    }

    /** An earlier release gives no digest of drafts. */
    boolean matches(Inventory.Entry entry) {
      return digest == entry.getDigest()
          && openDigest == entry.getOpenDigest()
          && (openDigest != 0 || !Holdings.isDrafts(entry.getHolding()));
    }
  }

  /** What one survey's workers have of the uploads that are open, or being converted. */
  private record Sight(
      Survey survey,
      Set<String> open,
      Map<Target, Listing> listed,
      Map<OpenFiles.File, List<Member>> holders,
      Set<Long> answered) {
    void add(Member worker, Map<Target, Listing> folders) {
      answered.add(worker.getDiskId());
      listed.putAll(folders);
      folders.forEach((folder, listing) -> {
        for (FileName name : listing.files) {
          // A conversion tells a rival's manifest by its fewer copies.
          if (name.kind() != FileName.Kind.MANIFEST) {
            var file = new OpenFiles.File(folder.getHolding(), name);
            holders.computeIfAbsent(file, _ -> new ArrayList<>()).add(worker);
          }
        }
      });
    }

    boolean isPromised(OpenFiles.File file) {
      return !survey.conversions.contains(file.upload());
    }

    boolean lacks(OpenFiles.File file) {
      return open.contains(file.upload()) && isPromised(file) && !holders.containsKey(file);
    }
  }

  private final NamedFiles namedFiles = new NamedFiles();
  private volatile OpenFiles latest = OpenFiles.UNKNOWN;
  private volatile Map<Target, Listing> listings = Map.of();
  private volatile boolean lacksCopies;
  private volatile @Nullable Long surveyedNanos;
  private long seenRevision = -1;
  private List<Member> seenMembers = List.of();
  private @Nullable Long takenNanos;

  boolean lacksCopies() {
    return lacksCopies;
  }

  public OpenFiles latest() {
    return latest;
  }

  /**
   * Call it often, from one thread. It looks more often after a change, or while a file is short.
   */
  public void tick(Peers peers) {
    long revision = peers.view().revision();
    List<Member> members = peers.view().members();
    boolean isInDoubt = members.stream().anyMatch(this::isUnheard) || lacksCopies;
    long rest =
        isInDoubt || revision != seenRevision
            ? Math.max(LEAST_REST_NANOS, Survey.REST_NANOS_PER_MEMBER * members.size())
            : peers.settings().healInterval().toNanos();
    if (!isInDoubt && members.equals(seenMembers)) {
      rest = Math.max(rest, Pace.CENSUS.restNanos(peers.view()));
    }
    if (!members.isEmpty()
        && (takenNanos == null || peers.concurrency().nanoTime() - takenNanos >= rest)) {
      takenNanos = peers.concurrency().nanoTime();
      var _ = take(members, Survey.ofDrafts(members, peers), peers);
      seenRevision = revision;
      seenMembers = members;
    }
  }

  /**
   * Asks the workers now, unless this one's drain is known to have ended. If it is silent, it might
   * have any file that is short.
   */
  public boolean dependsOn(Member worker, Peers peers) {
    OpenFiles known = latest;
    if (known.answered().contains(worker.getDiskId()) && known.canSpare(worker)) {
      return false;
    }
    List<Member> members = peers.view().members();
    OpenFiles found = take(members, Survey.ofDrafts(members, peers), peers);
    return found.dependsOn(worker)
        || (!found.answered().contains(worker.getDiskId()) && found.lackCopies());
  }

  private boolean isUnheard(Member member) {
    return member.getRole() == Member.Role.WORKER
        && !MemberStates.isDead(member)
        && !latest.answered().contains(member.getDiskId());
  }

  /** Completes a survey of these members with the names of their files. */
  OpenFiles take(List<Member> members, Survey survey, Peers peers) {
    OpenFiles before = latest;
    Set<OpenFiles.File> named = before.unseen();
    Sight sight = look(survey, before.files().keySet(), peers);
    if (isNews(survey.startNanos) && mayHaveMissedFiles(before, sight)) {
      named = namedFiles.read(sight.holders, peers);
      if (!sight.holders.keySet().containsAll(named)) {
        // Some may have been written since the survey.
        Set<OpenFiles.File> expected = new LinkedHashSet<>(before.files().keySet());
        expected.addAll(named);
        sight = look(Survey.ofDrafts(members, peers), expected, peers);
      }
    }
    OpenFiles found = sightings(members, sight, before, named, peers);
    publish(found, sight.listed, sight.survey.startNanos);
    return found;
  }

  /** Asking the catalog is dear, and needless while the same disks answer and no file vanishes. */
  private boolean mayHaveMissedFiles(OpenFiles before, Sight sight) {
    return surveyedNanos == null
        || !sight.answered.equals(before.answered())
        || before.files().entrySet().stream()
            .anyMatch(last -> !last.getValue().holders().isEmpty() && sight.lacks(last.getKey()));
  }

  private Sight look(Survey survey, Set<OpenFiles.File> expected, Peers peers) {
    List<Survey.Report> reports = List.copyOf(survey.reports());
    Set<String> open = openUploads(survey, expected, peers);
    List<Optional<Map<Target, Listing>>> answers =
        open.isEmpty()
            ? reports.stream().map(_ -> Optional.of(Map.<Target, Listing>of())).toList()
            : peers
                .concurrency()
                .map(reports, Survey.WIDTH, report -> list(survey, report, open, peers));
    var sight = new Sight(survey, open, new HashMap<>(), new LinkedHashMap<>(), new HashSet<>());
    for (int at = 0; at < reports.size(); at++) {
      Member worker = reports.get(at).member();
      answers.get(at).ifPresent(folders -> sight.add(worker, folders));
    }
    return sight;
  }

  private boolean isNews(long nanos) {
    return !(surveyedNanos instanceof Long last) || nanos - last >= 0;
  }

  /** Several threads take surveys, and a slow one must not replace a later one. */
  private synchronized void publish(OpenFiles found, Map<Target, Listing> listed, long nanos) {
    if (isNews(nanos)) {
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

  private static Set<String> openUploads(Survey survey, Set<OpenFiles.File> expected, Peers peers) {
    Stream<String> reported =
        survey.reports().stream()
            .flatMap(report -> report.entries().keySet().stream())
            .filter(holding -> isUnplaced(holding, survey))
            .map(Holding::getUpload);
    List<String> uploads =
        Stream.concat(reported, expected.stream().map(OpenFiles.File::upload))
            .filter(upload -> !Holdings.isScratch(upload))
            .distinct()
            .toList();
    List<Upload.State> states =
        uploads.isEmpty() ? List.of() : peers.catalog().uploadStates(uploads);
    return IntStream.range(0, uploads.size())
        .filter(at ->
            states.get(at)
                == (survey.conversions.contains(uploads.get(at))
                    ? Upload.State.UNKNOWN
                    : Upload.State.OPEN))
        .mapToObj(uploads::get)
        .collect(Collectors.toSet());
  }

  /** A conversion's group that has moved was placed, in a history that a restore has undone. */
  private static boolean isUnplaced(Holding holding, Survey survey) {
    return Holdings.isDrafts(holding)
        || (holding.getSince() == 0 && survey.conversions.contains(holding.getUpload()));
  }

  private Optional<Map<Target, Listing>> list(
      Survey survey, Survey.Report report, Set<String> open, Peers peers) {
    Map<Target, Listing> folders = new LinkedHashMap<>();
    for (Inventory.Entry entry : report.entries().values()) {
      Holding holding = entry.getHolding();
      if (!isUnplaced(holding, survey) || !open.contains(holding.getUpload())) {
        continue;
      }
      Target folder = Holdings.target(report.member().getDiskId(), holding);
      Listing listing = listings.get(folder);
      if (listing == null || !listing.matches(entry)) {
        try {
          listing = new Listing(peers.storage(report.member()).list(holding));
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
  private static OpenFiles sightings(
      List<Member> members, Sight sight, OpenFiles before, Set<OpenFiles.File> named, Peers peers) {
    List<Member> silent =
        members.stream()
            .filter(it -> it.getRole() == Member.Role.WORKER)
            .filter(it -> !sight.answered.contains(it.getDiskId()))
            .toList();
    Set<Long> silentDisks = disks(silent.stream());
    Set<OpenFiles.File> unseen =
        named.stream().filter(sight::lacks).collect(Collectors.toCollection(LinkedHashSet::new));
    Map<OpenFiles.File, List<Member>> holders = new LinkedHashMap<>(sight.holders);
    unseen.forEach(file -> holders.put(file, List.of()));
    before
        .files()
        .forEach((file, last) -> {
          if (last.settled() && sight.lacks(file) && !absent(last, silentDisks).isEmpty()) {
            holders.put(file, List.of());
          }
        });

    long now = peers.concurrency().nanoTime();
    boolean calm =
        sight.answered.equals(before.answered())
            && Spread.machines(sight.survey.receivers()) >= Conventions.COPIES;
    Duration grace = calm ? peers.settings().healInterval() : Duration.ZERO;
    Map<OpenFiles.File, OpenFiles.Sighting> sightings = new LinkedHashMap<>();
    holders.forEach((file, workers) -> {
      boolean isShort = new OpenFiles.Sighting(workers, List.of(), now, false, false).isShort();
      OpenFiles.Sighting last = before.files().get(file);
      long since = last != null && last.isShort() == isShort ? last.sinceNanos() : now;
      boolean settled =
          !isShort
              || unseen.contains(file)
              || last != null && last.settled()
              || now - since >= grace.toNanos();
      List<Member> absent =
          last != null ? absent(last, silentDisks) : workers.isEmpty() ? silent : List.of();
      sightings.put(
          file, new OpenFiles.Sighting(workers, absent, since, settled, sight.isPromised(file)));
    });
    Map<Long, Long> draining = new HashMap<>();
    members.stream()
        .filter(MemberStates::isDraining)
        .forEach(worker -> draining.put(worker.getDiskId(), MemberStates.order(worker)));
    return new OpenFiles(sightings, draining, sight.answered, unseen);
  }

  private static Set<Long> disks(Stream<Member> workers) {
    return workers.map(Member::getDiskId).collect(Collectors.toSet());
  }
}
