# operator/08: a voter with a hung disk counted as working

**Found by** a model testing the operator's tools.

**How it showed.** With one voter's file system frozen for a minute, `status` said five of five and nothing at risk. Two more losses then stopped the catalog.

**Cause.** `status` took each voter's own word, and a voter says `follower` once it has been admitted. Heartbeats need no disk, so nothing else noticed either.

**Fix.** The leader keeps its commit index of the last 5 s (`Laggards`), and names the followers that don't hold the oldest. `CatalogAdmin` shows those as `behind`, and they don't count.
That also covers a voter that only the leader can't reach. The comparison spares the last entry, because a note of a commit is never sent alone, and an idle follower may lack it until the next tick.

**Cost.** A new value of `voter` in `/v1/status`. On an idle cluster it takes up to 10 s to show: 5 s for a tick, and 5 s of lag.

**Test.** `VoterHealthTest.aVoterThatAnswersButStoresNothingDoesNotCount`.
