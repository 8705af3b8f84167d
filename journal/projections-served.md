# Which queries projections serve

The first projection served a `group by` on one key, and a distinct count. Joins were 40% of a busy hour's task time, and none was served.

## The count

`WantedProjectionsTest` counts the keyed questions of sets 3 to 7 for which `Query.wantedProjections()` is empty. That goes by the text, so each wanted projection was also built, on 100 MB, and both answers compared.
Of the 64 questions with many keys or a join, 58 want a projection, and 54 are answered from one. Those 54 had 92% of the 64's task time.

| Unserved | Task ms a GB | Why |
|---|---|---|
| `join-originals-of-an-artist` | 381 | it lists pairs in document order, and rows have no positions |
| `needing-a-withdrawn-package`, `join-patents-citing-a-firm`, `hashtags` | 339, 93, 186 | a row has several keys |
| `join-longest-continued`, `join-forks-past-their-upstream`, `busiest-pages`, `join-under-a-buyers-frameworks` | 109, 109, 55, 120 | they count inside a wide subtree |
| `notes-search`, `inventors-by-country` | 83, 67 | a wide column; too many values to take along |

## Costs

CPU ms a GB, best of three or more, on one thread and 100 MB of a busy host. So the source pays for no exchange, which flatters it, and small figures are mostly fixed costs and may be off twofold. No cluster was timed.

| Kind | Question | Source | Passes | Projection | Passes |
|---|---|---|---|---|---|
| scalar rows | `recurrent-mutations` | 957 | 2 | 32 | 1 |
| | `distinct-names` | 207 | 1 | 2 | 1 |
| semi-join | `join-returning-senders` | 362 | 4 | 8 | 1 |
| | `join-compromised-keys` | 189 | 3 | 16 | 1 |
| | `join-busiest-new-contracts` | 228 | 3 | 77 | 3 |
| anti-join | `join-newcomers` | 276 | 4 | 19 | 1 |
| | `join-labs-that-never-saw-a-lineage` | 421 | 3 | 57 | 1 |
| join | `join-issued-abroad` | 272 | 2 | 39 | 1 |
| | `join-before-their-framework` | 349 | 3 | 42 | 1* |
| | `join-former-issuers` | 304 | 3 | 43 | 1* |
| | `join-where-parents-are` | 181 | 3 | 56 | 2* |
| look-up | `join-children-of-the-lapsed` | 149 | 4 | 11 | 1* |
| ancestor | `direct-suppliers` | 193 | 1 | 24 | 1 |
| | `join-where-grants-go` | 830 | 3 | 63 | 1 |
| | `join-grants-to-non-filers` | 463 | 4 | 24 | 1 |
| second key | `largest-servers` | 789 | 1 | 403 | 1 |
| | `active-senders-a-day` | 140 | 1 | 108 | 1 |
| median | of `helpful_vote` by `user_id` | 1,358 | 1 | 533 | 1 |

\* On 30 MB, once parents had names (below). The time is from before that. A hot key that spans chunks adds passes.

**Where it doesn't pay.** A filter that the source can prune by, such as one repository or a range of time, has to read all of a projection: `authors-of-a-repository` took 53 against 32, and `trending-tags` 165 against 151.
Nothing chooses by that yet. A second key gains little, as a set for each key takes an object a node.

**Builds** mostly took 1 to 15 CPU s for 100 MB. Two with two sides in XML took 36 and 106 s. Stack samples of one were in finding the ranks of picked nodes, during the listing.

## Decisions

- **Errors set the design.** The source evaluates a side's filter on unmatched rows too, and whether strings mislead depends on exactly which values reach a comparison. So each group also counts the other side's filtered rows, in a test that always holds.
  For the same reason an ancestor without rows is stored as a stand-in row. Checking such filters on the source instead would have cost a second query.
- **Join equality is checked at the build:** one JSON type, one spelling for each value, and nothing that begins like a date.
- **A join loops over the side whose keys repeat,** and steps to the other. With `../../..` that took two to four passes, because an unnamed parent might be the root, and so cross pieces. Naming each parent made it one.
- **One listing for two sides.** The engine sorts only a loop over one path, so `for $row in R, $side in (0, 1)` and `(R, R)` were refused. The words of `tokenize('0 1')` can be sorted.
- **Wishes are tried, not derived.** Candidates come from the query's groups and equalities, and the rewrite itself says which serve. So the two can't drift apart.
- **Distinct values within large groups** overflowed the engine's sets and ran twice: `customers-of-a-month` took 168 against 69 by its group's key. Such a projection now declines, and the one by the counted key is wanted first.

## Wrong guesses

- That a function's argument fails only where it is used, as a `let` does. The random queries showed at once that a call evaluates it. Only arguments that can't fail are inlined.
- That a median needs no exchange on a projection. The engine has medians only after `group by`, so that stays, on rows that lie together.
