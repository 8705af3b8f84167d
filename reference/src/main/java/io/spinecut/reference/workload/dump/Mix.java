package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.Dump;
import io.spinecut.synthetic.dump.DumpSchema;
import java.util.List;
import java.util.stream.Stream;

/** The busy hour's documents. It is frozen, so that nobody can tune it: see the journal. */
public final class Mix {
  /**
   * One document.
   *
   * @param size its bytes over those of the largest
   */
  public record Member(DumpSchema schema, double size) {}

  /** From the most popular down, by Zipf's law. Half of the bytes are JSON. */
  public static final List<Member> BY_POPULARITY =
      List.of(
          new Member(DumpSchema.THREADS, 1),
          new Member(DumpSchema.WIKI, 0.8),
          new Member(DumpSchema.COMMENTS, 0.4),
          new Member(DumpSchema.MAP, 0.5),
          new Member(DumpSchema.COMMITS, 0.25),
          new Member(DumpSchema.POSTS, 0.35),
          new Member(DumpSchema.ENTITIES, 0.25),
          new Member(DumpSchema.CLADES, 0.25));

  private Mix() {}

  /** The documents by popularity, followed on request by those that are held out. */
  public static List<Dump> documents(long largestBytes, long seed, boolean withHeldOut) {
    Stream<Member> heldOut =
        Stream.of(DumpSchema.values())
            .filter(schema -> withHeldOut && schema.isHeldOut())
            .map(schema -> new Member(schema, BY_POPULARITY.getLast().size()));
    // Another seed than the timing of forms has, so that none of its queries repeats here.
    return Stream.concat(BY_POPULARITY.stream(), heldOut)
        .map(member ->
            Dump.ofSize(member.schema(), Math.round(largestBytes * member.size()), seed + 1))
        .toList();
  }

  /** In proportion to the bytes that the form is asked about in a busy hour; 0 if held out. */
  public static double weight(DumpForm form) {
    for (int rank = 0; rank < BY_POPULARITY.size(); rank++) {
      Member member = BY_POPULARITY.get(rank);
      if (member.schema() == form.schema()) {
        return form.share() * member.size() / (rank + 1);
      }
    }
    return 0;
  }
}
