package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.scheduler.ClusterExecutor;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.tree.Layout;

/** Gets a version ready for a query. */
public interface Evaluator {
  record Opened(Layout layout, ClusterExecutor executor, ResultGuard guard) {
    Query.Result run(Query query, Page page) {
      return guard.watch(executor, () -> query.run(layout, page, executor));
    }
  }

  /** Throws a retryable error if the version's manifest is out of reach. */
  Opened open(String queryId, Version version);
}
