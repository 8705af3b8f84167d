package io.spinecut.cluster.backup;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.spinecut.cluster.backup.proto.BackupIndex;
import io.spinecut.cluster.backup.proto.SavedDocument;
import io.spinecut.cluster.backup.proto.SavedSegment;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Document;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.UsedKey;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.Restorations;
import io.spinecut.cluster.ingest.SegmentWriter;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.cluster.storage.Backlog;
import io.spinecut.cluster.storage.Chore;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One attempt to restore a backup, or one of its documents. Each segment becomes a new upload,
 * whose key lets a later attempt go on from this one. Nothing is committed until every file has
 * been checked and is on three machines.
 */
final class Restore {
  /** The owner of its uploads. No token can have this name. */
  static final String USER = "(restore)";

  private static final int SEGMENTS_AT_ONCE = 4;
  private static final int COMMAND_BYTES = 1 << 20;

  /** A key's record has two descriptions of up to 64 KiB. */
  private static final int KEYS_AT_ONCE = 20;

  private static final int COMMIT_TRIES = 4;

  private record Copy(SegmentWriter.Written files, ByteString info) {}

  private final Peers peers;
  private final Catalog catalog;
  private final SegmentWriter writer;
  private final Repository repository;
  private final Job job;
  private final Runnable tokenCheck;

  // By the upload that a segment had.
  private final Map<String, Upload> uploads = new ConcurrentHashMap<>();
  private final Map<String, Copy> copies = new ConcurrentHashMap<>();

  Restore(Peers peers, SegmentWriter writer, Repository repository, Job job, Runnable tokenCheck) {
    this.peers = peers;
    this.catalog = peers.catalog();
    this.writer = writer;
    this.repository = repository;
    this.job = job;
    this.tokenCheck = tokenCheck;
  }

  /** Every version under its own number, into a cluster that has no other document. */
  Backups.Summary everything(BackupIndex index) {
    List<SavedDocument> documents = index.getDocumentsList();
    requireEmpty(index);
    return run(
        documents,
        segment -> index.getId() + segment.getUpload(),
        () -> {
          requireEmpty(index);
          peers
              .concurrency()
              .map(index.getRemovedList(), SEGMENTS_AT_ONCE, it -> commitKeys(index, it));
          peers.concurrency().map(documents, SEGMENTS_AT_ONCE, it -> commitAll(index, it));
          return Backups.Summary.of(index.getId(), documents, copiedBytes(documents), List.of());
        });
  }

  /** One document's latest version, as its next. {@code request} makes one version at most. */
  Backups.Summary document(BackupIndex index, String name, String request, String user) {
    // The newest backup may be another by now, so the version's key is the request's alone.
    Optional<Upload> done =
        catalog.uploadOfKey(USER, name, key(request)).filter(Upload::hasVersion);
    if (done.isPresent()) {
      return new Backups.Summary(
          index.getId(), 1, 1, 0, 0, List.of(), done.map(Upload::getVersion));
    }
    List<SavedSegment> all =
        index.getDocumentsList().stream()
            .filter(it -> it.getName().equals(name))
            .findFirst()
            .orElseThrow(() ->
                new SpinecutException(
                    SpinecutException.Kind.NOT_FOUND,
                    "NO_SUCH_DOCUMENT",
                    "Backup %s has no document '%s'.".formatted(index.getId(), name)))
            .getSegmentsList();
    SavedSegment latest = all.getLast();
    Set<String> shared = Set.copyOf(latest.getSharedList());
    var wanted = SavedDocument.newBuilder().setName(name);
    all.stream()
        .filter(it -> shared.contains(it.getUpload()))
        .forEach(it -> wanted.addSegments(it.toBuilder().setListed(false).clearShared()));
    List<SavedDocument> one = List.of(wanted.addSegments(latest.toBuilder().setUser(user)).build());
    return run(
        one,
        segment -> segment.getListed() ? request : request + segment.getUpload(),
        () -> {
          var command = Command.Restore.newBuilder().setDocument(name).build();
          Version made = commit(command, one.getFirst().getSegmentsList());
          return Backups.Summary.of(index.getId(), one, copiedBytes(one), List.of()).with(made);
        });
  }

  /** What an earlier attempt has restored doesn't count, unless it has changed since. */
  private void requireEmpty(BackupIndex index) {
    Map<String, Long> latest =
        index.getDocumentsList().stream()
            .collect(
                toMap(SavedDocument::getName, it -> it.getSegmentsList().getLast().getNumber()));
    for (Document present : catalog.documents()) {
      if (present.getLatest().getNumber() > latest.getOrDefault(present.getName(), 0L)) {
        throw Restorations.notEmpty(present.getName());
      }
    }
    peers
        .concurrency()
        .map(index.getDocumentsList(), SEGMENTS_AT_ONCE, it -> catalog.restore(command(index, it)));
  }

  private static Command.Restore command(BackupIndex index, SavedDocument document) {
    return Command.Restore.newBuilder()
        .setDocument(document.getName())
        .setBackup(index.getId())
        .setKeepVersions(document.getKeepVersions())
        .build();
  }

  private Backups.Summary run(
      List<SavedDocument> documents,
      Function<SavedSegment, String> attempts,
      Supplier<Backups.Summary> commit) {
    requireReadable(documents);
    List<Layout.Entry> entries = Layout.entries(documents);
    new Layout(repository).requirePresent(entries);
    job.begin("copying", Backups.bytes(entries));
    Duration renewal = peers.settings().uploadLease().dividedBy(4);
    try (var _ = new Chore("restore-leases", renewal, renewal, this::renew)) {
      List<SavedSegment> segments = new ArrayList<>();
      for (SavedDocument document : documents) {
        segments.addAll(document.getSegmentsList());
        peers
            .concurrency()
            .map(
                document.getSegmentsList(),
                SEGMENTS_AT_ONCE,
                it -> begin(document.getName(), it, key(attempts.apply(it))));
      }
      peers.concurrency().map(segments, SEGMENTS_AT_ONCE, this::copy);
      job.begin("committing", 0);
      return commit.get();
    } catch (SpinecutException e) {
      if (!e.retryable()) {
        abort();
      }
      throw e;
    }
  }

  private void requireReadable(List<SavedDocument> documents) {
    for (SavedDocument document : documents) {
      for (SavedSegment segment : document.getSegmentsList()) {
        if (segment.getChunkFormat() > Backlog.CHUNK_FORMAT) {
          throw IndexFile.newer(repository.show(Layout.manifest(segment).path()));
        }
      }
    }
  }

  /** An upload's description is its number of groups, which must outlast a change of workers. */
  private Upload begin(String document, SavedSegment segment, String key) {
    job.requireWanted();
    String groups = Integer.toString(writer.groupsFor(segment.getChunksCount()));
    Upload upload =
        catalog
            .uploadOfKey(USER, document, key)
            .filter(Upload::hasVersion)
            .orElseGet(() ->
                catalog.beginUpload(
                    USER,
                    document,
                    key,
                    OptionalLong.empty(),
                    ByteString.copyFromUtf8(groups),
                    peers.settings().uploadLease()));
    uploads.put(segment.getUpload(), upload);
    return upload;
  }

  private String key(String work) {
    return "r" + peers.view().position().epoch() + "-" + Tokens.hash(work);
  }

  private Upload uploadOf(String saved) {
    return Objects.requireNonNull(uploads.get(saved));
  }

  private SavedSegment copy(SavedSegment segment) {
    Upload upload = uploadOf(segment.getUpload());
    List<FileName> chunks = segment.getChunksList().stream().map(FileName::parse).toList();
    Layout.Entry saved = Layout.manifest(segment);
    if (upload.hasVersion()) {
      job.advance(saved.file().length() + chunks.stream().mapToLong(FileName::length).sum());
      return segment;
    }
    byte[] content = renamed(saved);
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
    var summary = Layout.summary(segment).toBuilder().setManifestFile(manifest.toString()).build();
    copies.put(segment.getUpload(), new Copy(files, ByteString.copyFrom(Envelope.wrap(summary))));
    return segment;
  }

  /**
   * A manifest that names the new uploads. That of a segment which is only shared may name some
   * that the backup lacks, and nothing reads those.
   */
  private byte[] renamed(Layout.Entry saved) {
    byte[] content =
        Damage.checked(
            repository.show(saved.path()),
            saved.file(),
            repository.read(saved.path(), saved.file().length()));
    Manifest manifest = Manifest.fromBytes(content);
    return manifest.sharedSegments().isEmpty()
        ? content
        : manifest
            .withSegments(id -> uploads.containsKey(id) ? uploadOf(id).getId() : id)
            .toBytes();
  }

  private long copiedBytes(List<SavedDocument> documents) {
    return Backups.bytes(
        Layout.entries(documents).stream().filter(it -> copies.containsKey(it.upload())).toList());
  }

  private SavedDocument commitKeys(BackupIndex index, SavedDocument document) {
    Command.Restore command = command(index, document);
    for (List<ByteString> keys : Lists.partition(document.getKeysList(), KEYS_AT_ONCE)) {
      job.requireWanted();
      var some = command.toBuilder();
      keys.forEach(it -> some.addKeys(parse(UsedKey.parser(), it)));
      var _ = catalog.restore(some.build());
    }
    return document;
  }

  /** The keys go first, so that no ID stores again what a restored version has. */
  private SavedDocument commitAll(BackupIndex index, SavedDocument document) {
    Command.Restore command = command(index, commitKeys(index, document));
    Map<String, SavedSegment> byUpload =
        document.getSegmentsList().stream().collect(toMap(SavedSegment::getUpload, it -> it));
    Set<String> taken = new HashSet<>();
    List<SavedSegment> batch = new ArrayList<>();
    long bytes = 0;
    for (SavedSegment version : document.getSegmentsList()) {
      if (!version.getListed()) {
        continue;
      }
      List<SavedSegment> needed = new ArrayList<>();
      version.getSharedList().forEach(id -> needed.add(Objects.requireNonNull(byUpload.get(id))));
      needed.add(version);
      needed.removeIf(it -> !taken.add(it.getUpload()));
      long more = needed.stream().mapToLong(this::commandBytes).sum();
      if (!batch.isEmpty() && bytes + more > COMMAND_BYTES) {
        var _ = commit(command, batch);
        batch.clear();
        bytes = 0;
      }
      batch.addAll(needed);
      bytes += more;
    }
    var _ = commit(command, batch);
    for (ByteString projection : document.getProjectionsList()) {
      catalog.addProjection(parse(ProjectionEntry.parser(), projection));
    }
    return document;
  }

  /** No less than a segment takes in a command. A group takes under 128 bytes. */
  private long commandBytes(SavedSegment segment) {
    return segment.getSerializedSize()
        + 128L * Integer.parseInt(uploadOf(segment.getUpload()).getSource().toStringUtf8());
  }

  /** Returns the last segment's version. */
  private Version commit(Command.Restore command, List<SavedSegment> segments) {
    List<SavedSegment> left =
        segments.stream().filter(it -> copies.containsKey(it.getUpload())).toList();
    for (int tries = 1; !left.isEmpty(); tries++) {
      var confirmed = peers.concurrency().map(left, SEGMENTS_AT_ONCE, this::confirmed);
      job.requireWanted();
      tokenCheck.run();
      try {
        return catalog.restore(command.toBuilder().addAllSegments(confirmed).build()).getLast();
      } catch (SpinecutException e) {
        if (!e.retryable() || tries == COMMIT_TRIES) {
          throw e;
        }
        peers.view().refresh();
      }
    }
    return uploadOf(segments.getLast().getUpload()).getVersion();
  }

  private Command.Restore.Segment confirmed(SavedSegment segment) {
    Copy copy = Objects.requireNonNull(copies.get(segment.getUpload()));
    var confirmed =
        Command.Restore.Segment.newBuilder()
            .setListed(segment.getListed())
            .setNumber(segment.getNumber())
            .setUser(segment.getUser())
            .setCommittedAt(segment.getCommittedAt());
    confirmed
        .getCommitBuilder()
        .setInfo(copy.info)
        .addAllShared(segment.getSharedList().stream().map(it -> uploadOf(it).getId()).toList())
        .setPlacement(
            copy.files
                .confirm()
                .setChunkFormat(segment.getChunkFormat())
                .setAppended(segment.getAppended()));
    return confirmed.build();
  }

  private void renew() {
    for (Upload upload : uploads.values()) {
      catalog
          .upload(upload.getId())
          .filter(it -> it.getState() == Upload.State.OPEN)
          .ifPresent(it -> catalog.renewUpload(it.getId(), it.getAttempt()));
    }
  }

  /** Frees what has been copied, unless a later attempt has taken it over. */
  private void abort() {
    uploads
        .values()
        .forEach(it -> catalog.abortUpload(it.getId(), it.getAttempt(), ByteString.EMPTY));
  }

  private static <T> T parse(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw Damage.damaged("its index");
    }
  }
}
