# operator/05: one ID had two tables after an upgrade

**Found by** a model testing the operator's tools.

**How it showed.** The first page was the old release's and the others the new one's, in another order. Of 3,000 rows, 899 were repeats.

**Cause.** Later pages are computed again as a function of the ledger's entry. They are a function of the engine too.

**Fix.** An outcome records `Outcomes.ENGINE`. For any other revision, the ledger's page and a stored result are served, and rows that would have to be computed get 410 `QUERY_EXPIRED`. Both earlier releases recorded none, so both count as other:
fixes have changed answers since. Comparing a recomputed first page would prove nothing about the rest.

**Cost.** For up to 24 hours after an upgrade, such an ID must be asked again under a new one. The revision is raised by hand. It is the coordinator's, so it doesn't notice workers of another release, or an older coordinator that computes a later page.

**Test.** `QueryServiceTest.noMoreRowsAreComputed…`.

**The fault checker** was not told of this, and `check faults --from` with 65baa26b counted 16 such replies as final errors without a cause. CI doesn't run that form. It now excuses `QUERY_EXPIRED`
only for an ID that the earlier release answered, and only for rows that are neither a first page nor stored. The earlier release stores two tables of three, so stored rows are checked across the upgrade too. `VerifierTest` has the cases.
