# clients4/02: `status` waited 45 s for a catalog that had just gone, and then showed it as up

**Found by** a model trying to break the fix of leads-clients/07.

**How it showed.** With chunks out of reach and three voters just paused, it printed "5 of 5 voters up" after 45 s.

**Cause.** It asked for the names of the versions with all of a client's patience, and then fell back on its first reply.

**Fix.** It asks for the plain status again each second, and waits for the names only while that has a leader. A fixed short wait would lose the names on a busy catalog.

**Cost.** None.

**Test.** `StatusTest`.
