package io.spinecut.cluster.storage;

import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges the files of uploads that have no placement. Those of an upload that has ended are
 * garbage, with one exception. A restored catalog has forgotten the versions that came after its
 * backup, and an append among them shares the chunks of earlier ones. Only its manifest says which,
 * so a segment stays for as long as such a manifest names it.
 */
final class UnplacedFiles {
  private static final Logger LOG = LoggerFactory.getLogger(UnplacedFiles.class);

  /** How long an operator has to go on to the next machine. A fault may look like a deletion. */
  private static final long DISCARDED_NANOS = Duration.ofHours(1).toNanos();

  /**
   * What one survey showed.
   *
   * @param kept those of the ended uploads that a forgotten version needs, or may need
   */
  record Sight(Set<String> ended, Set<String> kept, List<Shortage> shortages) {
    boolean isGarbage(Holding holding) {
      return ended.contains(holding.getUpload())
          && (Holdings.isDrafts(holding) || !kept.contains(holding.getUpload()));
    }

    boolean dependsOn(long disk) {
      return shortages.stream().anyMatch(it -> it.worker.getDiskId() == disk);
    }
  }

  /** A kept folder, and the too few workers that have all of its files and will stay. */
  record Shortage(
      Member worker,
      Holding holding,
      List<FileName> files,
      List<Member> staying,
      List<Source> sources,
      boolean isDrained,
      long sinceNanos) {
    long space() {
      return Receivers.space(files.stream().mapToLong(FileName::length).sum(), files.size());
    }

    Repair repair(Member receiver) {

      return new Repair(
          receiver, holding, files, sources, Spread.machines(staying) + 1, OptionalLong.empty());
    }
  }

  private record Folder(long disk, Holding holding, List<FileName> files) {
    Holding group() {
      return holding.toBuilder().clearSince().build();
    }
  }

  private final Peers peers;
  private long epoch;

  /** What each disk had when it last answered in this epoch. No forgotten version comes later. */
  private final Map<Long, Map<Holding, Folder>> folders = new LinkedHashMap<>();

  /** The segments that each forgotten manifest names. */
  private final Map<FileName, List<String>> named = new HashMap<>();

  /** When each upload was last deleted from a disk by hand. Only a drain still copies them. */
  private final Map<String, Long> discarded = new HashMap<>();

  /** By disk, the placed uploads that were as expected in the last survey, if it answered that. */
  private Map<Long, Set<String>> wereAsExpected = Map.of();

  private Set<String> kept = Set.of();
  private Map<Holding, Long> shortSinceNanos = Map.of();

  UnplacedFiles(Peers peers) {
    this.peers = peers;
  }

  /** {@link #look} with a new survey. */
  Sight lookEverywhere() {
    return look(survey());
  }

  private Survey survey() {
    Map<String, Assignment> assignments = new HashMap<>();
    peers.view().placements().forEach(it -> assignments.put(it.getUploadId(), Assignment.of(it)));
    return Survey.take(peers.view().members(), assignments, peers);
  }

  /** The segments that these forgotten uploads' manifests name, as far as they can be read now. */
  Map<String, Set<String>> segmentsSharedBy(Set<String> forgotten) {
    Survey survey = survey();
    var _ = look(survey);
    var _ = readManifests(forgotten, survey);
    Map<String, Set<String>> shared = new HashMap<>();
    for (Folder folder : folders(forgotten::contains).toList()) {
      Set<String> segments =
          shared.computeIfAbsent(folder.holding.getUpload(), _ -> new HashSet<>());
      folder.files.forEach(file -> segments.addAll(named.getOrDefault(file, List.of())));
    }
    return shared;
  }

  /** The forgotten uploads whose manifests name any of these, as far as they have been read. */
  List<String> sharersOf(Set<String> segments) {
    return folders(_ -> true)
        .filter(folder ->
            folder.files.stream()
                .flatMap(file -> named.getOrDefault(file, List.of()).stream())
                .anyMatch(segments::contains))
        .map(folder -> folder.holding.getUpload())
        .distinct()
        .sorted()
        .toList();
  }

  /** Call it from one thread at a time, with a survey of every worker and placement. */
  Sight look(Survey survey) {
    folders.keySet().removeIf(disk -> epoch != survey.epoch || peers.view().holder(disk).isEmpty());
    epoch = survey.epoch;
    // A disk counts as heard while it is silent, so what it had must count too.
    List<String> uploads =
        Stream.concat(
                survey.unplaced().stream(), folders(_ -> true).map(it -> it.holding.getUpload()))
            .distinct()
            .toList();
    List<Upload.State> states =
        uploads.isEmpty() ? List.of() : peers.catalog().uploadStates(uploads);
    Set<String> ended = new LinkedHashSet<>();
    Set<String> forgotten = new HashSet<>();
    for (int at = 0; at < uploads.size(); at++) {
      switch (states.get(at)) {
        case ABORTED, DELETED -> ended.add(uploads.get(at));
        case UNKNOWN, ORPHANED -> forgotten.add(uploads.get(at));
        default -> {}
      }
    }
    if (!ended.isEmpty()) {
      peers.view().refresh();
    }
    if (peers.view().position().epoch() != survey.epoch) {
      // A restore has come between the survey and the states.
      ended.clear();
    }
    if (survey.epoch == 0) {
      return new Sight(ended, Set.of(), List.of());
    }
    list(survey, upload -> ended.contains(upload) || forgotten.contains(upload));
    discarded.values().removeIf(since -> survey.startNanos - since > DISCARDED_NANOS);
    discarded.keySet().retainAll(forgotten);
    kept = keptOf(ended, forgotten, survey);
    return new Sight(
        ended, kept, shortages(survey, it -> kept.contains(it) || forgotten.contains(it)));
  }

  private void list(Survey survey, Predicate<String> wanted) {
    List<Survey.Report> reports = List.copyOf(survey.reports());
    var answers = peers.concurrency().map(reports, Survey.WIDTH, report -> list(report, wanted));
    Map<Long, Set<String>> asExpected = new HashMap<>();
    for (int at = 0; at < reports.size(); at++) {
      Survey.Report report = reports.get(at);
      answers
          .get(at)
          .ifPresent(found -> {
            noteDeletions(report, survey.startNanos);
            folders.put(report.member().getDiskId(), found);
            asExpected.put(report.member().getDiskId(), report.asExpected());
          });
    }
    wereAsExpected = asExpected;
  }

  /** Few faults take all folders of an upload from a running worker, and spare its others. */
  private void noteDeletions(Survey.Report report, long nanos) {
    long disk = report.member().getDiskId();
    if (wereAsExpected.get(disk) instanceof Set<String> placed
        && report.asExpected().containsAll(placed)) {
      Set<String> left =
          report.entries().keySet().stream().map(Holding::getUpload).collect(Collectors.toSet());
      folders.getOrDefault(disk, Map.of()).keySet().stream()
          .map(Holding::getUpload)
          .filter(it -> !left.contains(it))
          .forEach(it -> discarded.put(it, nanos));
    }
  }

  private Optional<Map<Holding, Folder>> list(Survey.Report report, Predicate<String> wanted) {
    long disk = report.member().getDiskId();
    Map<Holding, Folder> found = new LinkedHashMap<>();
    for (Inventory.Entry entry : report.entries().values()) {
      Holding holding = entry.getHolding();
      if (Holdings.isDrafts(holding)
          || entry.getBytes() == 0
          || !wanted.test(holding.getUpload())) {
        continue;
      }
      Folder folder = folders.getOrDefault(disk, Map.of()).get(holding);
      if (folder == null || FileName.digest(folder.files) != entry.getDigest()) {
        try {
          List<FileName> files = peers.storage(report.member()).list(holding);
          folder =
              new Folder(
                  disk, holding, files.stream().filter(it -> it.kind().isPermanent()).toList());
        } catch (SpinecutException unreachable) {
          return Optional.empty();
        }
      }
      found.put(holding, folder);
    }
    return Optional.of(found);
  }

  private Stream<Folder> folders(Predicate<String> ofUpload) {
    return folders.values().stream()
        .flatMap(it -> it.values().stream())
        .filter(it -> ofUpload.test(it.holding.getUpload()));
  }

  private Set<String> keptOf(Set<String> ended, Set<String> forgotten, Survey survey) {
    if (ended.isEmpty()) {
      return Set.of();
    }
    boolean isSure =
        readManifests(forgotten, survey)
            && Restores.unheardMachines(peers.view(), folders.keySet()) < Conventions.COPIES;
    Set<String> needed = named.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    Set<String> found = new HashSet<>();
    for (String upload : ended) {
      if (needed.contains(upload)
          || (!isSure && (kept.contains(upload) || mayBeRestored(upload)))) {
        found.add(upload);
        if (!kept.contains(upload)) {
          LOG.info(
              "Upload {} is kept, since a version from after the backup may share its chunks",
              upload);
        }
      }
    }
    return Set.copyOf(found);
  }

  /** A forgotten conversion has no record. */
  private boolean mayBeRestored(String upload) {
    return peers
        .catalog()
        .upload(upload)
        .map(it -> it.hasVersion() && Restores.isRestored(peers.view(), it.getVersion()))
        .orElse(true);
  }

  /** Returns whether each has been read, now or before. */
  private boolean readManifests(Set<String> forgotten, Survey survey) {
    Map<FileName, List<Source>> manifests = new LinkedHashMap<>();
    for (Folder folder : folders(forgotten::contains).toList()) {
      for (FileName file : folder.files) {
        if (file.kind() == FileName.Kind.MANIFEST) {
          List<Source> sources = manifests.computeIfAbsent(file, _ -> new ArrayList<>());
          survey
              .report(folder.disk)
              .ifPresent(
                  it -> sources.add(Holdings.source(it.member().getAddress(), folder.holding)));
        }
      }
    }
    named.keySet().retainAll(manifests.keySet());
    var copies = new Copies(peers.network());
    manifests.forEach((file, sources) -> {
      try {
        named.computeIfAbsent(
            file, _ -> Manifest.fromBytes(copies.read(file, sources)).sharedSegments());
      } catch (SpinecutException e) {
        LOG.debug("cannot read the forgotten {}", file, e);
      }
    });
    return named.size() == manifests.size();
  }

  private List<Shortage> shortages(Survey survey, Predicate<String> isKept) {
    Map<Holding, List<Folder>> byGroup =
        folders(isKept)
            .collect(Collectors.groupingBy(Folder::group, LinkedHashMap::new, Collectors.toList()));
    List<Shortage> shortages = new ArrayList<>();
    Map<Holding, Long> since = new HashMap<>();
    for (List<Folder> alike : byGroup.values()) {
      for (Folder folder : alike) {
        peers
            .view()
            .holder(folder.disk)
            .map(it -> shortage(it, folder, alike, survey))
            .filter(it -> Spread.machines(it.staying) < Conventions.COPIES)
            // A conversion that is under way has no record either, but the census sees to it.
            .filter(it -> it.isDrained || !survey.conversions.contains(it.holding.getUpload()))
            .filter(it -> it.isDrained || !discarded.containsKey(it.holding.getUpload()))
            .ifPresent(it -> {
              shortages.add(it);
              since.put(folder.group(), it.sinceNanos);
            });
      }
    }
    shortSinceNanos = since;
    return shortages;
  }

  private Shortage shortage(Member worker, Folder folder, List<Folder> alike, Survey survey) {
    var shortage =
        new Shortage(
            worker,
            folder.holding,
            folder.files,
            new ArrayList<>(),
            new ArrayList<>(),
            MemberStates.isDraining(worker),
            shortSinceNanos.getOrDefault(folder.group(), survey.startNanos));
    for (Folder other : alike) {
      Member holder = survey.report(other.disk).map(Survey.Report::member).orElse(null);
      if (holder != null && other.files.containsAll(folder.files)) {
        shortage.sources.add(Holdings.source(holder.getAddress(), other.holding));
        if (!MemberStates.isDraining(holder)) {
          shortage.staying.add(holder);
        }
      }
    }
    return shortage;
  }
}
