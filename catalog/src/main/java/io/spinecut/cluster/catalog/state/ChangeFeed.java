package io.spinecut.cluster.catalog.state;

import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import java.util.function.Predicate;

/** Which records changed, in order. A record appears once, under its latest revision. */
final class ChangeFeed {
  /** What changed. The names are stored. */
  enum Subject {
    MEMBER,
    PLACEMENT,
    GROUP,
    TOKEN,
    /** All of one document's. */
    PROJECTIONS
  }

  record Change(long revision, Subject subject, String id) {}

  private final Timeline timeline;
  private final Table<StringValue> byRevision;
  private final Table<Int64Value> revisions;

  ChangeFeed(Store store, Timeline timeline) {
    this.timeline = timeline;
    byRevision = new Table<>(store, "change", StringValue.parser());
    revisions = new Table<>(store, "revision", Int64Value.parser());
  }

  /** Notes that a record changed or went away, and returns its new revision. */
  long note(Subject subject, String id) {
    long revision = note(subject, id, revision(subject, id));
    revisions.put(Int64Value.of(revision), subject.name(), id);
    return revision;
  }

  /** The same for a record that keeps its own revision, which is 0 at first. */
  long note(Subject subject, String id, long former) {
    forget(former);
    long revision = timeline.nextRevision();
    byRevision.put(StringValue.of(subject + " " + id), Table.ordered(revision));
    return revision;
  }

  /** Takes a change out of the feed, since a later one covers it. */
  void forget(long revision) {
    if (revision > 0) {
      byRevision.delete(Table.ordered(revision));
    }
  }

  long revision(Subject subject, String id) {
    return revisions.get(subject.name(), id).map(Int64Value::getValue).orElse(0L);
  }

  /** Visits the changes after a revision until the visitor returns false. */
  void after(long revision, Predicate<Change> visitor) {
    if (revision < timeline.revision()) {
      byRevision.scanFrom(
          Table.ordered(Math.max(revision, 0) + 1),
          (key, value) -> {
            String[] parts = value.getValue().split(" ", 2);
            return visitor.test(
                new Change(Long.parseLong(key), Subject.valueOf(parts[0]), parts[1]));
          });
    }
  }
}
