package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.exchange.Exchanger;
import io.spinecut.cluster.exchange.Pin;
import io.spinecut.cluster.scheduler.ClusterExecutor;
import io.spinecut.query.ProjectedQuery;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.SuperstepExecutor;
import io.spinecut.tree.Layout;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Gets a query's versions ready. */
public interface Evaluator {
  /** Without an exchanger, all groups come to the coordinator. */
  record Opened(
      Layout layout,
      ClusterExecutor executor,
      ResultGuard guard,
      @Nullable Exchanger exchanger,
      @Nullable ProjectionChooser projections) {

    /** The cluster's own work gives way to users' queries. */
    void chargeTo(String user) {
      executor.chargeTo(user);
      if (QueryService.isProjecting(user)) {
        executor.runInBackground();
      }
    }

    Query.Result run(Query query, Page page, Pin pin) {
      return guard.watch(executor, () -> query.run(layout, page, workers(pin)));
    }

    Query.Result run(ProjectedQuery query, Page page, Pin pin) {
      return guard.watch(executor, () -> query.run(layout, page, workers(pin)));
    }

    private SuperstepExecutor workers(Pin pin) {
      return exchanger == null ? executor : exchanger.around(executor, pin);
    }
  }

  /** Throws a retryable error if a manifest is out of reach. */
  Opened open(String queryId, QueryVersions versions);

  /** Hears of a user's query that has its answer, and the IDs of the projections that gave it. */
  default void answered(Query query, Page page, Version version, List<String> projections) {}

  /** For the cluster's own small questions. It takes no hold, and fails if the version goes. */
  default Answer runInBackground(String label, Version version, Query query, Page page) {
    Opened opened = open(label + "/" + UUID.randomUUID(), QueryVersions.of(version));
    opened.chargeTo(QueryService.PROJECTING_USER);
    return opened.run(query, page, Pin.NOT_NEEDED).answer();
  }
}
