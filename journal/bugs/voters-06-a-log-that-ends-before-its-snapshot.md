# voters7/02: a voter that was killed in the install of a snapshot stayed `recovering`

**Found by** a model following a lead about a flipped bit in a voter's log, which has the same cause.

**How it showed.** A voter that had missed the purged log got SIGKILL just as the leader's snapshot appeared in its folder. Started again, it logged `Failed to append` ten times a second, and was still `recovering` after 20 s.
There a second restart mended it, probably because the leader's later term had closed the segment. No data is lost, but the cluster is a voter short.

**Cause.** Ratis puts the snapshot in place, and then drops the log. At a start it notices a log that ends before the snapshot, but purges only closed segments. It then refuses each entry for the gap after the open one.
Damage to the open segment before the snapshot's entry leaves the same state, since Ratis cuts the log there.

**Fix.** `Replica` does the install's last step at a start, if the log ends before the snapshot. The snapshot holds all that such a log had committed.

**Left.** A voter whose log Ratis has cut at a flipped bit is an old disk: it catches up from a leader, and `backup --from` it saves what it still has, and exits 0. Ratis cuts the file as it starts, as it must for a torn write, so
telling the two apart would take a second reader of its segments. That was not tried.

**Cost.** None.

**Test.** `OutrunLogTest`.
