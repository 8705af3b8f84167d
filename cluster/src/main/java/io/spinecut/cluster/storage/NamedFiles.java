package io.spinecut.cluster.storage;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.ingest.proto.Checkpoint;
import io.spinecut.cluster.ingest.proto.SavedFile;
import io.spinecut.cluster.ingest.proto.Segment;
import io.spinecut.cluster.storage.OpenFiles.File;
import io.spinecut.cluster.storage.proto.FileNames;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The files that open uploads should have, by the catalog: a result's list, and each request's
 * chain of checkpoints. Only this can tell of a file that no worker in reach has.
 */
final class NamedFiles {
  /** What a checkpoint names. */
  private record Link(List<File> drafts, @Nullable File previous) {}

  /** Checkpoints never change, so each is read once. */
  private volatile Map<File, Link> links = Map.of();

  /** A chain is followed for as long as one of the {@code holders} gives its next checkpoint. */
  Set<File> read(Map<File, List<Member>> holders, Peers peers) {
    Set<File> named = new LinkedHashSet<>();
    Map<File, Link> followed = new HashMap<>();
    for (String upload : peers.catalog().uploadsWithFiles()) {
      for (Map.Entry<String, ByteString> part : peers.catalog().progress(upload).entrySet()) {
        byte[] record = part.getValue().toByteArray();
        if (part.getKey().equals(Conventions.FILES_PART)) {
          for (String name : Envelope.unwrap(record, FileNames.parser()).getFilesList()) {
            named.add(new File(Holdings.drafts(upload), FileName.parse(name)));
          }
        } else if (part.getKey().startsWith(Conventions.SEGMENT_PREFIX)) {
          File next = file(upload, Envelope.unwrap(record, Segment.parser()).getCheckpoint());
          while (next != null && named.add(next) && link(next, holders, peers) instanceof Link it) {
            followed.put(next, it);
            named.addAll(it.drafts);
            next = it.previous;
          }
        }
      }
    }
    links = followed;
    return named;
  }

  private @Nullable Link link(File file, Map<File, List<Member>> holders, Peers peers) {
    if (links.get(file) instanceof Link known) {
      return known;
    }
    String upload = file.upload();
    List<Source> sources = new ArrayList<>();
    for (Member holder : holders.getOrDefault(file, List.of())) {
      sources.add(Holdings.source(holder.getAddress(), file.holding()));
    }
    try {
      byte[] content = new Copies(peers.network()).read(file.name(), sources);
      Checkpoint checkpoint = Envelope.unwrap(content, Checkpoint.parser());
      return new Link(
          checkpoint.getSlicesList().stream().map(it -> file(upload, it.getDraft())).toList(),
          checkpoint.hasPrevious() ? file(upload, checkpoint.getPrevious()) : null);
    } catch (SpinecutException outOfReach) {
      return null;
    }
  }

  private static File file(String upload, SavedFile saved) {
    return new File(Holdings.drafts(upload), FileName.parse(saved.getFile()));
  }
}
