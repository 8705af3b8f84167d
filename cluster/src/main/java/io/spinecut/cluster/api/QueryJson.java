package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.queries.PastErrors;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.queries.QueryState;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.cluster.scheduler.proto.SuperstepStats;
import io.spinecut.results.rows.Column;
import java.time.Instant;
import java.util.List;
import java.util.function.ToLongFunction;

/** The bodies of the replies about queries. */
final class QueryJson {
  private QueryJson() {}

  static ObjectNode of(QueryState state) {
    ObjectNode body = heading(state.entry());
    switch (state) {
      case QueryState.Running running -> addProgress(body.put("state", "running"), running);
      case QueryState.Done done -> {
        addOutcome(body.put("state", "done"), done.outcome());
        done.parameters()
            .forEach(
                (name, values) -> body.withObjectProperty("abridgedParameters").put(name, values));
      }
    }
    return body;
  }

  static ObjectNode heading(QueryEntry entry) {
    ObjectNode body =
        Json.object()
            .put("id", entry.getId())
            .put("state", Json.word(entry.getState()))
            .put("document", entry.getDocument())
            .put("version", entry.getVersion().getNumber())
            .put("query", entry.getText());
    for (Version version : entry.getNamedList()) {
      body.withArrayProperty("versions")
          .addObject()
          .put("document", version.getDocument())
          .put("version", version.getNumber());
    }
    return body;
  }

  static ObjectNode listed(QueryEntry entry, PastErrors errors) {
    String submitted = Instant.ofEpochMilli(entry.getPinnedAt()).toString();
    ObjectNode item = heading(entry).put("submitted", submitted);
    errors.codeOf(entry).ifPresent(code -> item.put("error", code));
    return QueryService.isUnattended(entry) ? item.put("unattended", true) : item;
  }

  private static void addProgress(ObjectNode body, QueryState.Running running) {
    List<SuperstepStats> timeline = running.timeline();
    SuperstepStats last =
        timeline.isEmpty() ? SuperstepStats.getDefaultInstance() : timeline.getLast();
    addTimeline(
        body.putObject("progress")
            .put("superstep", last.getNumber())
            .put("tasks", last.getTasks())
            .put("doneTasks", last.getDoneTasks())
            .put("millis", running.nanos() / 1_000_000)
            .put("queued", running.queued()),
        timeline);
  }

  private static void addOutcome(ObjectNode body, QueryOutcome outcome) {
    body.putRawValue("answer", new RawValue(outcome.getAnswer().toStringUtf8()));
    body.put("type", outcome.getType());
    if (!outcome.getColumnType().isEmpty()) {
      body.put("columnType", Json.word(Column.Type.valueOf(outcome.getColumnType())));
    }
    if (!outcome.getAnalysis().isEmpty()) {
      body.putRawValue("analysis", new RawValue(outcome.getAnalysis()));
    }
    ArrayNode hints = body.putArray("hints");
    outcome.getHintsList().forEach(hints::add);
    List<SuperstepStats> timeline = outcome.getTimelineList();
    addTimeline(
        body.putObject("stats")
            .put("reused", outcome.getReused())
            .put("supersteps", outcome.getSupersteps())
            .put("tasks", sum(timeline, SuperstepStats::getTasks))
            .put("retriedTasks", sum(timeline, SuperstepStats::getRetriedTasks))
            .put("hedgedTasks", sum(timeline, SuperstepStats::getHedgedTasks))
            .put("relievedTasks", sum(timeline, SuperstepStats::getRelievedTasks))
            .put("summaryBytes", sum(timeline, SuperstepStats::getSummaryBytes))
            .put("tiles", outcome.getTiles())
            .put("skippedTiles", outcome.getSkippedTiles())
            .put("bytesRead", outcome.getBytesRead())
            .put("diskBytes", outcome.getDiskBytes())
            .put("diskWaitMillis", outcome.getDiskWaitNanos() / 1_000_000)
            .put("millis", outcome.getNanos() / 1_000_000)
            .put("queuedMillis", outcome.getQueuedNanos() / 1_000_000),
        timeline);
    outcome
        .getProjectionsList()
        .forEach(body.withObjectProperty("stats").putArray("projections")::add);
  }

  private static void addTimeline(ObjectNode parent, List<SuperstepStats> timeline) {
    ArrayNode supersteps = parent.putArray("timeline");
    for (SuperstepStats superstep : timeline) {
      ArrayNode workers =
          supersteps
              .addObject()
              .put("superstep", superstep.getNumber())
              .put("startMillis", millis(superstep.getStartNanos()))
              .put("millis", millis(superstep.getNanos()))
              .put("tasks", superstep.getTasks())
              .put("taskMillis", millis(superstep.getTaskNanos()))
              .put("retriedTasks", superstep.getRetriedTasks())
              .put("hedgedTasks", superstep.getHedgedTasks())
              .put("relievedTasks", superstep.getRelievedTasks())
              .put("workerCount", superstep.getWorkerCount())
              .putArray("workers");
      for (SuperstepStats.Worker worker : superstep.getWorkersList()) {
        workers
            .addObject()
            .put("worker", worker.getId())
            .put("tasks", worker.getTasks())
            .put("retries", worker.getRetries())
            .put("hedges", worker.getHedges())
            .put("results", worker.getResults())
            .put("failures", worker.getFailures())
            .put("millis", millis(worker.getNanos()));
      }
    }
  }

  private static long sum(List<SuperstepStats> timeline, ToLongFunction<SuperstepStats> field) {
    return timeline.stream().mapToLong(field).sum();
  }

  private static double millis(long nanos) {
    return Math.round(nanos / 1e4) / 100.0;
  }
}
