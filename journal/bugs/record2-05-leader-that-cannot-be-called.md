# record2/05: a leader that couldn't be called stayed in office

**Found by** a model checking its record of requests against the promises.

**How it showed.** A firewall rule blocked connections to the leader's port. Every other coordinator got `CATALOG_UNAVAILABLE` for as long as the rule stayed.

**Cause.** Heartbeats and entries go over connections that the leader opens, so Raft saw nothing wrong. Commands need the other direction.

**Fix.** Each follower calls its leader once a second, and after three failures in a row says so in its replies. When three of five say so, the leader resigns, and doesn't campaign for 8 s. The call is answered on Raft's own threads, so a busy coordinator in that process doesn't fail it.
Having followers refuse that voter their votes would last longer, but could leave nobody electable.

**Cost.** Four small calls a second. The outage lasts up to about 10 s. A leader that voters can call and only coordinators can't still stays.

**Test.** `LeaderTroubleTest.aLeaderThatNobodyCanCallGivesWay`.
