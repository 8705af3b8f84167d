package io.spinecut.cluster.queries;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.queries.proto.QueryOptions;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.scheduler.Failures;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.query.model.Page;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import java.util.OptionalLong;

/** Writes and reads the parts of a ledger entry that the catalog treats as opaque. */
final class Outcomes {
  /** Raise this in any release in which a query can have another answer, even by a fix. */
  static final int ENGINE = 5;

  private Outcomes() {}

  static ByteString options(int limit, Parameters parameters) {
    return QueryOptions.newBuilder()
        .setLimit(limit)
        .setParameters(ByteString.copyFrom(parameters.bytes()))
        .build()
        .toByteString();
  }

  /** Has a request read the versions of a time, which then tells it from other requests. */
  static QueryEntry asOf(QueryEntry asked, OptionalLong millis) {
    if (millis.isEmpty()) {
      return asked;
    }
    QueryOptions options = optionsOf(asked).toBuilder().setAsOf(millis.getAsLong()).build();
    return asked.toBuilder().setAsOf(options.getAsOf()).setOptions(options.toByteString()).build();
  }

  /** Has a request read no projection, for its later pages either. */
  static QueryEntry sourceOnly(QueryEntry asked) {
    QueryOptions options = optionsOf(asked).toBuilder().setSourceOnly(true).build();
    return asked.toBuilder().setOptions(options.toByteString()).build();
  }

  /** Has whichever coordinator runs a request record what it does. */
  static QueryEntry analyzed(QueryEntry asked) {
    QueryOptions options = optionsOf(asked).toBuilder().setAnalyze(true).build();
    return asked.toBuilder().setOptions(options.toByteString()).build();
  }

  static boolean wantsAnalysis(QueryEntry entry) {
    return optionsOf(entry).getAnalyze();
  }

  static boolean allowsProjections(QueryEntry entry) {
    return !optionsOf(entry).getSourceOnly();
  }

  static boolean isTable(QueryOutcome outcome) {
    return outcome.getType().equals("table");
  }

  /** Refuses to compute more rows of a table that this engine may not agree with. */
  static void checkSameEngine(QueryState.Done done) {
    if (done.outcome().getEngine() != ENGINE) {
      throw new SpinecutException(
          Kind.EXPIRED,
          "QUERY_EXPIRED",
          "query '%s' was answered by another release, whose other rows were not stored;"
                  .formatted(done.entry().getId())
              + " ask again under a new ID");
    }
  }

  static Page firstPage(QueryEntry entry) {
    return new Page(0, optionsOf(entry).getLimit());
  }

  static Parameters parameters(QueryEntry entry) {
    return Parameters.fromBytes(optionsOf(entry).getParameters().toByteArray());
  }

  private static QueryOptions optionsOf(QueryEntry entry) {
    try {
      return QueryOptions.parseFrom(entry.getOptions());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("unreadable options in the ledger", e);
    }
  }

  static ByteString encode(QueryOutcome outcome) {
    byte[] bytes = Envelope.wrap(outcome);
    if (bytes.length > Conventions.MAX_ANSWER_BYTES) {
      QueryOutcome.Builder brief = outcome.toBuilder();
      brief.getTimelineBuilderList().forEach(SuperstepStats.Builder::clearWorkers);
      bytes = Envelope.wrap(brief.build());
      if (bytes.length > Conventions.MAX_ANSWER_BYTES && !outcome.getAnalysis().isEmpty()) {
        bytes = Envelope.wrap(brief.setAnalysis(AnalysisJson.CROWDED_OUT).build());
      }
    }
    return ByteString.copyFrom(bytes);
  }

  /** The answer in an entry that is no longer running, or else the error that stands for it. */
  static QueryState.Done shown(QueryEntry entry) {
    return switch (entry.getState()) {
      case DONE ->
          shown(entry, Envelope.unwrap(entry.getAnswer().toByteArray(), QueryOutcome.parser()));
      case CANCELLED ->
          throw new SpinecutException(
              Kind.CANCELLED, "QUERY_CANCELLED", "query '" + entry.getId() + "' was cancelled");
      case EXPIRED ->
          throw new SpinecutException(
              Kind.EXPIRED,
              "QUERY_EXPIRED",
              "query '" + entry.getId() + "' has expired; ask again under a new ID");
      default -> throw new IllegalStateException("the ledger shows " + entry.getState());
    };
  }

  static QueryState.Done shown(QueryEntry entry, QueryOutcome outcome) {
    if (outcome.hasFailure()) {
      throw Failures.decode(outcome.getFailure());
    }
    return new QueryState.Done(entry, outcome);
  }
}
