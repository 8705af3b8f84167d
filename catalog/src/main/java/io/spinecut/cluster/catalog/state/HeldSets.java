package io.spinecut.cluster.catalog.state;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.SetReview;
import io.spinecut.cluster.security.Tokens;
import java.util.List;
import java.util.function.Supplier;

/**
 * Several uploads that are held as one, under an ID that stands where an upload's would. All who
 * read the same uploads share the set, and each member counts it as one hold. So only the first
 * holder and the last pay for the members.
 */
final class HeldSets {
  /** No upload's ID starts so. */
  private static final String PREFIX = "set-";

  private final Tallies tallies;
  private final Table<Command.UploadIds> members;
  private final Table<SetReview> reviews;

  private long membersVisited;

  HeldSets(Store store, Tallies tallies) {
    this.tallies = tallies;
    members = new Table<>(store, "set", Command.UploadIds.parser());
    reviews = new Table<>(store, "review", SetReview.parser());
  }

  /** One upload stands for itself. */
  static String idOf(List<String> uploadIds) {
    return uploadIds.size() == 1
        ? uploadIds.getFirst()
        : PREFIX + Tokens.hash(String.join(" ", uploadIds));
  }

  /** Returns the ID, which the caller must hold at once. */
  String open(List<String> uploadIds) {
    String id = idOf(uploadIds);
    if (id.startsWith(PREFIX) && !isHeld(id)) {
      members.put(Command.UploadIds.newBuilder().addAllIds(uploadIds).build(), id);
      count(uploadIds, 1);
    }
    return id;
  }

  /** Takes the ID of a set or an upload that has lost a hold, and returns the uploads that have. */
  List<String> released(String id) {
    if (!id.startsWith(PREFIX)) {
      return List.of(id);
    }
    if (isHeld(id)) {
      return List.of();
    }
    List<String> uploadIds = members.get(id).orElseThrow().getIdsList();
    members.delete(id);
    reviews.delete(id);
    count(uploadIds, -1);
    return uploadIds;
  }

  /** What has become of the members of a held set. It looks only if something may have. */
  SetReview review(List<String> uploadIds, Supplier<SetReview.Builder> look) {
    String id = idOf(uploadIds);
    long now = tallies.get(Tallies.Of.RETIREMENTS, Tallies.ALL);
    return reviews
        .get(id)
        .filter(last -> last.getRetirements() == now)
        .orElseGet(() -> {
          membersVisited += uploadIds.size();
          return reviews.put(look.get().setRetirements(now).build(), id);
        });
  }

  /** A user has removed some version, or a conversion has given one other files. */
  void noteRetirement() {
    tallies.add(Tallies.Of.RETIREMENTS, Tallies.ALL, 1);
  }

  boolean isHeld(String id) {
    return tallies.get(Tallies.Of.HOLDS, id) > 0;
  }

  /** Only the difference between two readings is the same on every voter. */
  long membersVisited() {
    return membersVisited;
  }

  private void count(List<String> uploadIds, int change) {
    membersVisited += uploadIds.size();
    uploadIds.forEach(member -> tallies.add(Tallies.Of.HOLDS, member, change));
  }
}
