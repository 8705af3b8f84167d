# Where the time goes, with narrow projections and cheap builds

## The question

Automatic builds [overloaded 30 machines](where-the-time-goes-with-projections.md). Since then projections have become narrow, builds write their rows once, and background tasks pause for queries.
On the same machines and workload, does the first hour now hold, how long does the cluster take to settle, and which forms then set the p99?
One host can't say: its workers share their cores, and it has no room for a document of 30 GB beside five others.
