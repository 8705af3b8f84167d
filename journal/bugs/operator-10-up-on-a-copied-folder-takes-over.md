# operator/10: a copy of a cluster's folder took over the running cluster

**Found by** a model testing the operator's tools.

**How it showed.** `up --dir copy` exited 0. Its workers registered in the original's catalog in place of the real ones, an ingest put all three copies under `copy/`, and deleting that lost the version.

**Cause.** Three things took a name for a process. The catalog moves a worker to whatever address registers its name. `up` took whatever answered at the folder's URLs for its own nodes.
And `cluster.json`, being copied too, sent any command with `--dir copy` to the original.

**Fix.**
- Before each registration a worker pings the address that the catalog has for its name (`Twins`). If another process answers, it stops with a message. Heartbeats carry a random number for each start,
  so that a worker whose address was merely respelt doesn't stop at its own echo. This is outside the state machine, which can't call anybody.
- `up` starts nothing if a port of a node that it would start is taken.
- A folder whose `cluster.json` was written for another folder that still exists counts as down.

If the original is paused when the copy starts, the copy takes its place, and the original stops when it next registers. That is one rolled-back disk, which the healer repairs.

**Cost.** One more catalog command at a worker's start, and up to 5 s more if its former address swallows calls.

**Tests.** `ClusterIdentityTest.aCopyOfARunningWorkerStopsAndAMovedWorkerIsTaken`, `EndToEndTest.aCopyOfTheFolderNeitherStartsBesideTheClusterNorStandsForIt`.
