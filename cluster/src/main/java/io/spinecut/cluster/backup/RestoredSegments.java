package io.spinecut.cluster.backup;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.backup.proto.SavedSegment;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.Restorations;
import io.spinecut.cluster.ingest.SegmentWriter;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Copies one document's segments from a backup. Each becomes a new upload, whose key lets a later
 * attempt or command go on from this one.
 */
final class RestoredSegments implements AutoCloseable {
  private static final int SEGMENTS_AT_ONCE = 4;
  private static final int COMMIT_TRIES = 4;

  private record Copy(SavedSegment segment, SegmentWriter.Written files, FileName manifest) {}

  private final Peers peers;
  private final Catalog catalog;
  private final SegmentWriter writer;
  private final Repository repository;
  private final Job job;
  private final String document;
  private final String run;
  private final AtomicLong copiedBytes = new AtomicLong();
  private final Chore renewal;

  /** The new upload's ID, by the upload that a segment had. */
  private final Map<String, String> ids = new ConcurrentHashMap<>();

  private final Set<String> open = ConcurrentHashMap.newKeySet();

  /** Attempts with the same {@code run} share their uploads. */
  RestoredSegments(
      Peers peers,
      SegmentWriter writer,
      Repository repository,
      Job job,
      String document,
      String run) {
    this.peers = peers;
    this.catalog = peers.catalog();
    this.writer = writer;
    this.repository = repository;
    this.job = job;
    this.document = document;
    this.run = run;
    Duration interval = peers.settings().uploadLease().dividedBy(4);
    renewal = new Chore("restore-leases", interval, interval, this::renew);
  }

  /** The upload that has stored a piece of work, such as a run and a segment's former upload. */
  static Optional<Upload> committed(Peers peers, String document, String work) {
    return peers
        .catalog()
        .uploadOfKey(Conventions.RESTORE, document, key(peers, work))
        .filter(Upload::hasVersion);
  }

  private static String key(Peers peers, String work) {
    return "r" + peers.view().position().epoch() + "-" + Tokens.hash(work);
  }

  long copiedBytes() {
    return copiedBytes.get();
  }

  /**
   * Brings each file to three machines, and has {@code commit} send a command with the segments. It
   * may be called again, with copies that are confirmed afresh.
   *
   * @param segments each after those that it shares, unless an earlier call had them
   */
  void store(List<SavedSegment> segments, Consumer<Command.Restore.Builder> commit) {
    List<Upload> uploads = peers.concurrency().map(segments, SEGMENTS_AT_ONCE, this::begin);
    Map<String, Upload> byId = new ConcurrentHashMap<>();
    uploads.forEach(it -> byId.put(it.getId(), it));
    List<Copy> copies =
        peers
            .concurrency()
            .map(
                segments,
                SEGMENTS_AT_ONCE,
                it -> copy(it, Objects.requireNonNull(byId.get(idOf(it.getUpload())))))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    var command = Command.Restore.newBuilder().setDocument(document);
    for (Upload upload : uploads) {
      var named = command.addSegmentsBuilder().setSaved(true);
      named.getCommitBuilder().getPlacementBuilder().setUploadId(upload.getId());
    }
    for (int tries = 1; ; tries++) {
      try {
        peers.concurrency().map(copies, SEGMENTS_AT_ONCE, this::confirm);
        commit.accept(command.clone());
        open.clear();
        return;
      } catch (SpinecutException e) {
        job.requireWanted();
        // Another command that restores the same may have resumed an upload just then.
        if (!(e.retryable() || e.code().equals("UPLOAD_SUPERSEDED")) || tries == COMMIT_TRIES) {
          throw e;
        }
        peers.view().refresh();
      }
    }
  }

  /** An upload's description is its number of groups, which must outlast a change of workers. */
  private Upload begin(SavedSegment segment) {
    job.requireWanted();
    String work = run + segment.getUpload();
    Upload upload =
        committed(peers, document, work)
            .orElseGet(() ->
                catalog.beginUpload(
                    Conventions.RESTORE,
                    document,
                    key(peers, work),
                    OptionalLong.empty(),
                    ByteString.copyFromUtf8("" + writer.groupsFor(segment.getChunksCount())),
                    peers.settings().uploadLease()));
    ids.put(segment.getUpload(), upload.getId());
    open.add(upload.getId());
    return upload;
  }

  private String idOf(String saved) {
    return Objects.requireNonNull(ids.get(saved));
  }

  private Optional<Copy> copy(SavedSegment segment, Upload upload) {
    List<FileName> chunks = segment.getChunksList().stream().map(FileName::parse).toList();
    Layout.Entry saved = Layout.manifest(segment);
    long bytes = saved.file().length() + chunks.stream().mapToLong(FileName::length).sum();
    if (upload.hasVersion()) {
      job.advance(bytes);
      return Optional.empty();
    }
    byte[] content = renamed(segment, saved);
    FileName manifest = FileName.of(FileName.Kind.MANIFEST, 0, content);
    SegmentWriter.Written files =
        writer.write(
            upload.getId(),
            Integer.parseInt(upload.getSource().toStringUtf8()),
            manifest,
            chunks,
            (file, worker, target) -> {
              if (file.equals(manifest)) {
                peers.storage(worker).write(target, file, content);
              } else {
                String path = new Layout.Entry(segment.getUpload(), file).path();
                repository.load(path, file, worker, target);
              }
            },
            file -> job.advance((file.equals(manifest) ? saved.file() : file).length()));
    copiedBytes.addAndGet(bytes);
    return Optional.of(new Copy(segment, files, manifest));
  }

  /** A version's manifest names the new uploads. Nothing reads the names in any other. */
  private byte[] renamed(SavedSegment segment, Layout.Entry saved) {
    byte[] content = repository.read(saved.path(), saved.file());
    return segment.getSharedCount() == 0
        ? content
        : Manifest.fromBytes(content).withSegments(id -> ids.getOrDefault(id, id)).toBytes();
  }

  /** Saves the segment with its upload, since those of one version may not fit one command. */
  private Copy confirm(Copy copy) {
    SavedSegment saved = copy.segment;
    var summary = Layout.summary(saved).toBuilder().setManifestFile(copy.manifest.toString());
    var segment =
        Command.Restore.Segment.newBuilder()
            .setListed(saved.getListed())
            .setNumber(saved.getNumber())
            .setUser(saved.getUser())
            .setCommittedAt(saved.getCommittedAt())
            .setAppends(saved.getAppends())
            .setLastSharedNumber(saved.getLastSharedNumber());
    segment
        .getCommitBuilder()
        .setInfo(ByteString.copyFrom(Envelope.wrap(summary.build())))
        .addAllShared(saved.getSharedList().stream().map(this::idOf).toList())
        .setPlacement(
            copy.files
                .confirm()
                .setChunkFormat(saved.getChunkFormat())
                .setAppended(saved.getAppended()));
    ByteString record = segment.build().toByteString();
    ifOpen(
        idOf(saved.getUpload()),
        it -> catalog.saveProgress(it.getId(), it.getAttempt(), Restorations.SEGMENT_PART, record));
    return copy;
  }

  private void ifOpen(String id, Consumer<Upload> action) {
    catalog.upload(id).filter(it -> it.getState() == Upload.State.OPEN).ifPresent(action);
  }

  private void renew() {
    open.forEach(id -> ifOpen(id, it -> catalog.renewUpload(id, it.getAttempt())));
  }

  /** Frees what has been copied and not committed. */
  void abort() {
    open.forEach(
        id -> ifOpen(id, it -> catalog.abortUpload(id, it.getAttempt(), ByteString.EMPTY)));
  }

  @Override
  public void close() {
    renewal.close();
  }
}
