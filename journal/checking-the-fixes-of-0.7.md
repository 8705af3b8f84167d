# Checking the first fixes of 0.7.0

**Problem.** An hour's testing had found some 60 bugs in 0.6.0's new work. We fixed those that lose data, give wrong answers or end the catalog, group by group. Did the fixes breed bugs of their own?

**Method.** Each group went to a tester, a model that hadn't written it and had only the code, the promises and the known bugs. They shared one host.

| Tested | Finds | The worst | Fixed |
|---|---|---|---|
| The core's record, on the work that followed 0.6.0 | 0 in 21,891 requests | | |
| Upgrades, on the same | 4 | Node by node from 0.6.0 stopped all queries | [The feature went](upgrading-without-a-stop.md), and [one fix](bugs/operator13-02-a-dead-worker-of-the-last-release.md) |
| Clients, on the same | 2 | Java's `queryInto` passed over its limit | 2 |
| Values and dates | 7 | A local day never equalled the same day with an offset | 5. One is the standard's order, and one is open |
| Ingest and updates | 9 | A `nest` onto its source erased it for a misspelt name | 9 |
| Purges | 4 | After a purge beside appends, no backup could be restored | 4 |
| Backups and restores | 5 | Giving one document up discarded a whole restore | 5 |
| Projections | 2 | A projection answered what the source refuses | 2 |

**Our wrong guess** was that a fix whose script and tests pass is done. The five groups of fixes had 27 finds, and many were new since 0.6.0.

- The purge's catching up with appends passed all of its own tests. It broke a rule that both kinds of restore rest on and that nothing checked: a version names only older versions' chunks.
- New refusals refused right input: a CSV beside a folder named `metadata`, an upsert on an empty table, and `x != 'N/A'` after a filter.
- Two other tests failed only in the full check, since they use what changed from another module.

## What has had no tester

- The fixes of these finds.
- The healer's and the heap's fixes, which a tester only read.
- Any fix on several machines, or at the brief's size. Backups to S3 under faults.

Many new tests were not seen to fail without their fix. We then switched off three fixes of backups, and tests failed for each. But `aDropSparesABackupThatIsRunning` passed with nothing spared, and was tightened.

## Older scripts

We ran 45 of the earlier rounds' scripts on appends, connectors, races, storage and upgrades, midway through the fixes. 43 held. `races/10` and `upgrade/03` [can no longer reach their bugs](the-final-checks-of-0.6.md).
`libs2/10` can't tell either: its server refuses only on `Expect`, which is no longer sent.

## Changed checks

| Check | Verdict |
|---|---|
| The checker's new loads | No assertion is looser. But alternating `--keep 1` and `--keep 2` left no drop that had to spare a backup, so two in three now keep two |
| Six cases of purges that asserted the old behaviour | They assert the new one, which the changelog lists |
| `ClusterBackupTest` waits for a build's hold, and then for the deletion | It allows twice the time. The hold lasts a minute by design |
| `sum(//price[. != 'N/A'])` expected 22 | It expects the refusal, and its rewrite 22. The sum was right, but a count with that filter took in the nulls |

The suspicions that the testers left are in [the leads](leads.md#after-the-first-fixes-of-070).
