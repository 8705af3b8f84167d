# Where the time goes, with projections

## The question

On the same 30 machines and workload as [the last table](where-the-time-goes.md), what are the first hour's and the settled p99 now?
Which dear forms read a projection, which don't and why, what did the builds cost, and where does the time go now?
