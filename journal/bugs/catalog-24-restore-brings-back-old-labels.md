# operator5/02: after a restore, workers kept the backup's labels

**Found by** a model testing the operator's tools.

**How it showed.** Workers' `machine` and `rack` had been corrected after a backup. After its restore, versions were acknowledged with all copies on one or two machines.

**Cause.** A node registered again only when the pings stopped, and the restored catalog pinged it at once.

**Fix.** It also registers when its witness enters a new epoch, which an accepted loss begins too.

**Left.** It looks once a second, so an ingest in the first moments after a restore may still go by the old labels.

**Cost.** One more log entry for each node at a restore.

**What it broke (catalog6/03).** A model testing the fix found that a coordinator stopped at a restore, if the backup listed a retired worker of its name. One that is running now keeps its name across an epoch. One that starts then is still refused until that worker is forgotten again.

**Test.** `ClusterRecoveryTest.runningNodesCorrectWhatTheBackupSaysOfThem`. It fails if a new epoch doesn't make a node register: the worker keeps the backup's label.
