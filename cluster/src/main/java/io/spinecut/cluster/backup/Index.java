package io.spinecut.cluster.backup;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import io.spinecut.cluster.backup.proto.SavedSegment;
import io.spinecut.cluster.catalog.proto.BackupJob;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.UsedKey;
import java.util.ArrayList;
import java.util.List;

/**
 * What one backup holds: a {@code BackupIndex}, whose long lists are on disk until it is closed.
 */
final class Index implements AutoCloseable {
  /** A {@code SavedDocument}. */
  static final class Document {
    String name = "";
    int keepVersions;
    final SpooledList<SavedSegment> segments;
    final SpooledList<UsedKey> keys;
    final SpooledList<ProjectionEntry> projections;

    private Document(Spool spool) {
      segments = new SpooledList<>(spool, SavedSegment.parser());
      keys = new SpooledList<>(spool, UsedKey.parser());
      projections = new SpooledList<>(spool, ProjectionEntry.parser());
    }

    long lastNumber() {
      return segments.isEmpty() ? 0 : segments.getLast().getNumber();
    }
  }

  final String id;
  final List<String> earlier = new ArrayList<>();
  final List<Document> documents = new ArrayList<>();
  final List<Document> removed = new ArrayList<>();
  private final Spool spool = new Spool();

  Index(String id) {
    this.id = id;
  }

  /** It is in neither list yet. */
  Document newDocument(String name) {
    var document = new Document(spool);
    document.name = name;
    return document;
  }

  Iterable<SavedSegment> segments() {
    return FluentIterable.from(documents).transformAndConcat(it -> it.segments);
  }

  BackupJob.Summary summary() {
    return summary(id, documents.size(), segments());
  }

  static BackupJob.Summary summary(String id, int documents, Iterable<SavedSegment> segments) {
    long bytes = 0;
    for (Layout.Entry entry : Layout.entries(segments)) {
      bytes += entry.file().length();
    }
    return BackupJob.Summary.newBuilder()
        .setBackup(id)
        .setDocuments(documents)
        .setVersions(Iterables.size(Iterables.filter(segments, SavedSegment::getListed)))
        .setBytes(bytes)
        .build();
  }

  @Override
  public void close() {
    spool.close();
  }
}
