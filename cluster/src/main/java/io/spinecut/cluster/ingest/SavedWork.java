package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.ingest.proto.SavedSlice;
import io.spinecut.formats.SliceChain;
import io.spinecut.formats.SliceReport;
import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.SourceDigest;
import io.spinecut.tree.bits.Checksums;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;

/**
 * Fits together the slices of all of an upload's requests, which may overlap, leave gaps, or start
 * at a wrong guess. Those that follow one another from the source's start are proven, and only they
 * ever become chunks. Beyond them lie stretches that may yet be.
 */
final class SavedWork {
  /** What one request saved. */
  record Request(UploadStatus.Check check, SavedProlog prolog, List<SavedSlice> slices) {}

  /** {@code farthest} is the last slice of the longest stretch that starts with this one. */
  private record Link(SavedSlice slice, SliceReport report, int request, SliceReport farthest) {}

  private static final Comparator<Link> FARTHEST_FIRST =
      Comparator.comparingLong((Link link) -> link.farthest.to().offset())
          .thenComparing(link -> link.farthest.last())
          .reversed();

  private static final Comparator<SavedWork> BY_PROGRESS =
      Comparator.comparing((SavedWork work) -> work.chain.isComplete())
          .thenComparingLong(work -> work.chain.boundary().offset());

  private final String upload;
  private final int series;
  private final int activity;
  private final int attempts;
  private final boolean partlyOutOfReach;
  private final List<Request> requests;
  private final NavigableMap<Long, List<Link>> byStart = new TreeMap<>();
  private final Set<Integer> refuted = new HashSet<>();
  private final SliceChain chain;
  private final List<SavedSlice> proven = new ArrayList<>();

  /**
   * A prolog gives the bytes after it their meaning, so slices that were read with different ones
   * never join. This takes the requests of the prolog that has come farthest.
   */
  static SavedWork of(
      OpenUpload upload,
      int series,
      int activity,
      List<Request> requests,
      boolean partlyOutOfReach) {
    Map<ByteString, List<Request>> byProlog = new LinkedHashMap<>();
    for (Request request : requests) {
      byProlog.computeIfAbsent(request.prolog.digest(), _ -> new ArrayList<>()).add(request);
    }
    return byProlog.values().stream()
        .map(alike -> new SavedWork(upload, series, activity, alike, partlyOutOfReach))
        .max(BY_PROGRESS)
        .orElseGet(() -> new SavedWork(upload, series, activity, List.of(), partlyOutOfReach));
  }

  /** A complete chain from runs that are known to meet. */
  static SavedWork ofRuns(OpenUpload upload, List<List<SavedSlice>> runs) {
    var work = new SavedWork(upload, 0, 0, List.of(), false);
    for (List<SavedSlice> run : runs) {
      work.chain.renumber(report(run.getFirst()).from());
      for (SavedSlice slice : run) {
        if (!work.chain.add(report(slice))) {
          throw new IllegalStateException("a run's slices don't follow one another");
        }
        work.proven.add(slice);
      }
    }
    return work;
  }

  private SavedWork(
      OpenUpload upload,
      int series,
      int activity,
      List<Request> requests,
      boolean partlyOutOfReach) {
    this.partlyOutOfReach = partlyOutOfReach;
    this.upload = upload.id();
    this.series = series;
    this.activity = activity;
    this.attempts = upload.attempts();
    this.requests = requests;
    this.chain = new SliceChain(upload.format());
    link();
    while (!chain.isComplete() && extend()) {}
  }

  private void link() {
    List<Link> unlinked = new ArrayList<>();
    for (int request = 0; request < requests.size(); request++) {
      for (SavedSlice slice : requests.get(request).slices) {
        SliceReport report = report(slice);
        unlinked.add(new Link(slice, report, request, report));
      }
    }
    unlinked.sort(
        Comparator.comparingLong((Link link) -> link.report.from().offset())
            .thenComparingLong(link -> link.report.to().offset())
            .reversed());
    for (Link link : unlinked) {
      List<Link> next = endsSource(link.report) ? null : byStart.get(link.report.to().offset());
      SliceReport farthest = next == null ? link.report : next.getFirst().farthest;
      List<Link> rivals =
          byStart.computeIfAbsent(link.report.from().offset(), _ -> new ArrayList<>());
      rivals.add(new Link(link.slice, link.report, link.request, farthest));
      rivals.sort(FARTHEST_FIRST);
    }
  }

  private boolean extend() {
    for (Link link : byStart.getOrDefault(chain.boundary().offset(), List.of())) {
      if (chain.add(link.report)) {
        proven.add(link.slice);
        return true;
      }
      refuted.add(link.request);
    }
    return false;
  }

  static SliceReport report(SavedSlice slice) {
    return SliceReport.fromBytes(slice.getReport().toByteArray());
  }

  private static UploadStatus.Ending ending(SliceReport report) {
    if (report.error() != null) {
      return UploadStatus.Ending.ERROR;
    }
    return report.last() ? UploadStatus.Ending.SOURCE : UploadStatus.Ending.CUT;
  }

  private static boolean endsSource(SliceReport report) {
    return ending(report) != UploadStatus.Ending.CUT;
  }

  int series() {
    return series;
  }

  /** Whether something that was saved is left out, because its workers are taken for dead. */
  boolean isPartlyOutOfReach() {
    return partlyOutOfReach;
  }

  /** The error for a request that needs more than is saved. It is final only if none is hidden. */
  SpinecutException lacking(String code, String message) {
    return partlyOutOfReach
        ? SpinecutException.unavailable(
            code,
            "some of what was saved is on workers that are out of reach: wait for them, or read"
                + " the status and send what is missing")
        : new SpinecutException(SpinecutException.Kind.CONFLICT, code, message);
  }

  SliceChain chain() {
    return chain;
  }

  /** The slices of the chain. */
  List<SavedSlice> proven() {
    return proven;
  }

  /** The CRC-32C of the source as far as the chain goes, if every slice has one. */
  OptionalInt checksum() {
    int checksum = 0;
    for (SavedSlice slice : proven) {
      if (!slice.hasChecksum()) {
        return OptionalInt.empty();
      }
      SliceReport report = report(slice);
      long bytes = report.to().offset() - report.from().offset();
      checksum = Checksums.join(checksum, slice.getChecksum(), bytes);
    }
    return OptionalInt.of(checksum);
  }

  /** The {@link SourceDigest} of the same. It is empty unless every slice has one. */
  String digest() {
    var digest = new SourceDigest(0);
    for (SavedSlice slice : proven) {
      if (slice.getDigest().isEmpty() || !digest.join(slice.getDigest().toByteArray())) {
        return "";
      }
    }
    return digest.value();
  }

  /** The length and checksum of the source, if the chain reaches its end. */
  Optional<UploadStatus.Check> whole() {
    boolean ends =
        !proven.isEmpty() && ending(report(proven.getLast())) == UploadStatus.Ending.SOURCE;
    OptionalInt checksum = ends ? checksum() : OptionalInt.empty();
    return checksum.isPresent()
        ? Optional.of(new UploadStatus.Check(0, chain.boundary().offset(), checksum.getAsInt()))
        : Optional.empty();
  }

  Optional<SavedProlog> prolog() {
    return requests.stream().map(Request::prolog).findFirst();
  }

  /** Where a request can go on from this offset without a guess. */
  Optional<Boundary> boundaryAt(long offset) {
    if (offset == chain.boundary().offset()) {
      return Optional.of(chain.boundary());
    }
    return stretches().stream()
        .map(Link::farthest)
        .filter(last -> !endsSource(last) && last.to().offset() == offset)
        .map(SliceReport::to)
        .findFirst();
  }

  /** Where the first saved slice at or after an offset starts, or the largest offset. */
  long firstStartFrom(long offset) {
    return Objects.requireNonNullElse(byStart.ceilingKey(offset), Long.MAX_VALUE);
  }

  /** The first links of the stretches that lie beyond the chain and don't overlap. */
  private List<Link> stretches() {
    List<Link> stretches = new ArrayList<>();
    long end = chain.boundary().offset();
    for (Map.Entry<Long, List<Link>> entry : byStart.entrySet()) {
      for (Link link : entry.getValue()) {
        if (!chain.isComplete() && entry.getKey() > end && !refuted.contains(link.request)) {
          stretches.add(link);
          end = link.farthest.to().offset();
        }
      }
    }
    return stretches;
  }

  UploadStatus status() {
    List<UploadStatus.Range> saved = new ArrayList<>();
    if (!proven.isEmpty()) {
      saved.add(
          new UploadStatus.Range(0, chain.boundary().offset(), ending(report(proven.getLast()))));
    }
    for (Link link : stretches()) {
      saved.add(
          new UploadStatus.Range(
              link.report.from().offset(), link.farthest.to().offset(), ending(link.farthest)));
    }
    Optional<UploadStatus.Check> whole = whole();
    return new UploadStatus(
        upload,
        Optional.empty(),
        saved,
        requests.stream()
            .map(Request::check)
            .sorted(Comparator.comparingLong(UploadStatus.Check::start))
            .toList(),
        chain.isComplete(),
        prolog().map(SavedProlog::splittable).orElse(true),
        activity,
        attempts,
        whole,
        whole.isPresent() ? digest() : "",
        Optional.empty());
  }
}
