# ops6/02: a coordinator that had never reached the leader reported no unavailable chunks

**Found by** a model trying to break [the fix of operator4/02](ops-04-status-after-a-power-cut.md), which caused it.

**How it showed.** Its 0 won the `min` in the manual's paging alert, while chunks were out of reach.

**Cause.** The gauges gave "unknown" as 0. Before that fix the scrape failed.

**Fix.** Its gauges of workers and chunks are NaN, which Prometheus's `min` and `max` pass over. We didn't run Prometheus.

**Cost.** None.

**Test.** `ClusterStatusTest.afterAPowerCut…`.
