package io.spinecut.checker.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.spinecut.checker.model.Question;
import io.spinecut.checker.model.Recipe;
import io.spinecut.checker.model.Table;
import io.spinecut.checker.model.Trap;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Ingest.class),
  @JsonSubTypes.Type(Event.Query.class),
  @JsonSubTypes.Type(Event.Page.class),
  @JsonSubTypes.Type(Event.Result.class),
  @JsonSubTypes.Type(Event.Download.class),
  @JsonSubTypes.Type(Event.Release.class),
  @JsonSubTypes.Type(Event.Stumble.class),
  @JsonSubTypes.Type(Event.Export.class),
  @JsonSubTypes.Type(Event.Retain.class),
  @JsonSubTypes.Type(Event.Cancel.class),
  @JsonSubTypes.Type(Event.Remove.class),
  @JsonSubTypes.Type(Event.Listing.class),
  @JsonSubTypes.Type(Event.Injection.class),
  @JsonSubTypes.Type(Event.Upgrade.class),
  @JsonSubTypes.Type(Event.Observation.class)
})
public sealed interface Event {
  /** A request and its reply. */
  sealed interface Exchange extends Event {
    String document();

    Reply reply();
  }

  /**
   * One attempt to store a document. Only the reply 201 acknowledges it.
   *
   * @param ifMatch the version that must be the latest, or 0 for no condition
   */
  record Ingest(String document, String key, Recipe recipe, long ifMatch, Reply reply)
      implements Exchange {}

  /**
   * One PUT of a query, or a GET of it.
   *
   * @param version the version asked for, or 0 for the latest
   */
  record Query(
      String document, String id, Question question, long version, boolean put, Reply reply)
      implements Exchange {}

  /** One request for a page of a table: a PUT for offset 0, and a GET for any other. */
  record Page(
      String document, long version, String id, Table table, int offset, int limit, Reply reply)
      implements Exchange {}

  /** One request to have a table's rows stored, and described. */
  record Result(String document, long version, String id, Table table, Reply reply)
      implements Exchange {}

  /**
   * One request for rows. A whole reply is recorded as its {@code version}, the number of {@code
   * rows} that it says it has, and the {@code digest} of the file that it makes with the replies
   * for all rows before {@code offset}.
   *
   * @param format as the API names it, or {@code subtrees} for an export of the table's nodes
   */
  record Download(
      String document,
      long version,
      String id,
      Table table,
      String format,
      int offset,
      int limit,
      Reply reply)
      implements Exchange {}

  /** One attempt to have a table's stored rows deleted. */
  record Release(String document, String id, Reply reply) implements Exchange {}

  /** One PUT of a query that the data may cause to fail. */
  record Stumble(String document, long version, String id, Trap trap, Reply reply)
      implements Exchange {}

  /** One export. A whole reply is recorded as its {@code version} and its text's {@code digest}. */
  record Export(String document, long version, Reply reply) implements Exchange {}

  /**
   * One attempt to keep only the newest versions. Such a document has one setting, and no removals.
   */
  record Retain(String document, int keep, Reply reply) implements Exchange {}

  /** One attempt to cancel a query. */
  record Cancel(String document, String id, Reply reply) implements Exchange {}

  /** One attempt to remove a version, or with version 0 the whole document. */
  record Remove(String document, long version, Reply reply) implements Exchange {}

  /** A description of a document, which lists its versions. */
  record Listing(String document, Reply reply) implements Exchange {}

  /** A fault, with the observation that shows whether it took hold. */
  record Injection(
      String fault, String target, long start, long end, boolean fired, String evidence)
      implements Event {}

  /** All that came before this time was done by an earlier release. */
  record Upgrade(long time) implements Event {}

  /** Something seen on the machines, or waited for, that bears directly on a promise. */
  record Observation(Promise promise, long time, boolean kept, String detail) implements Event {}
}
