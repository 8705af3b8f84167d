# What a join sends

The fourth round on [joins](joins.md). On 30 machines, 18 of the busy hour's 24 slowest queries were joins, and the peers' join took three times as long as in DuckDB.

## The floor, and where the time went

`join-plain` on 4 million events reads 156 MB, probes 3.8 million ids and exchanges some 16 MB. At 5 GB/s, 2 ns a probe and 7 ns a byte that leaves its worker, that is about 120 CPU ms, or 40 ms on four cores with its supersteps.
It took 745 to 872 CPU ms on the workers, and about 300 ms. The profile is flat: probing 14%, reading keys 11%, Netty 11%, opening tiles 9%, the filter's pass 6%, the collector 6%, partitions 5%.

The counts said more than the profile:

- 13 MB went to the coordinator, most of it to come back again, since each worker returns its first 10,000 groups.
- Where pairs are listed, positions took 12%, though most such queries only count or group the pairs.
- Holders tried to merge a side's rows, which never merge: 10% of `join-issued-abroad`.
- A large semi-join's last pass took 43% of `join-compromised-keys` on 30 machines. Each of its 1,944 tasks fetched its own answers.

## The changes

| Change | By itself |
|---|---|
| A paired side stays on its worker after an eighth of the usual groups | Bytes to the coordinator: 13.1 to 2.1 MB for `join-plain`, 10.9 to 1.7 for the contracts, 6.3 to 0.3 for the releases. Two small joins gained a round or two |
| Rows carry no position unless the pairs' order is seen, and aren't merged | `join-issued-abroad`: 136 partitions and a hop became 72 and none. That includes the next |
| A condition on both sides hopes that a named child is single | Not measured apart. It had carried each side's least and greatest value |
| An empty key no longer turns off the filter on starts, and sliced keys are spelled once | Those were 21% and 7% of `join-former-issuers`. Its sides' pass went from 476 to 237 task ms, in one series each |
| A set's filter and its impostors stand in for it | The last pass fetches nothing, which `ManyWorkersTest` counts. Timed only with the rest, below |
| Broadcasts go in stripes | Counted below, and not timed |
| A filter is sized by its distinct keys, and tasks drop repeated hashes | Not measured |

Four workers on four vCPUs of a shared host. Median wait in ms, with the workers' CPU in brackets. One series each, not in turn. "After" has the first three changes, **and the exchange by columns**, which came at the same time. No answer changed.

| | Before | After |
|---|---|---|
| `join-plain` | 306 (872) | 227 (646) |
| the peers' `join` | 262 (610) | 204 (508) |
| `reviews/join-lowered-ratings` | 192 (482) | 82 (222) |
| `discogs/join-issued-abroad` | 661 (2,153) | 386 (1,144) |
| `contracts/join-before-their-framework` | 375 (1,112) | 276 (757) |
| `legal-entities/join-where-parents-are` | 242 (652) | 155 (419) |
| `legal-entities/join-children-of-the-lapsed`, a look-up | 194 (467) | **210** (458) |

So the third round's 382 ms for the reviews didn't recur. The final build was run in turn with the first, but at a load of 100 to 200 and half warm, so it says little:

| Wait, ms | Before | After |
|---|---|---|
| `join-plain` | 1,529; 1,048; 785 | 630; 673; 760 |
| `join` | 1,510; 945; 1,039 | 702; 818; 1,006 |
| `semi-join` | no figure; 756; 660 | **952; 800; 717**, with about 30% more CPU |

**Both still miss the peers,** which took 108 and 139 ms in an earlier run on four cores.

On a quiet host, e50a172d and 59b3b815 ran in turn, so with all the engine's other changes between them. Eight workers had 2 GB of `certificates`, and `broadcastBytes` was 560,000, which is to 2 GB as 8 MB is to 30.
Medians of 31, all answers checked. The first build's third run passed our limit of 60 s and gave no figure.

| | Wait, ms: before | After | Task ms a GB: before | After |
|---|---|---|---|---|
| `join-compromised-keys` | 246; 252 | 163; 170; 170 | 569; 558 | 342; 331; 329 |
| `join-former-issuers` | 464; 440 | 271; 277; 266 | 1,007; 1,000 | 680; 708; 661 |

## Impostors

A set that is too large to send has a Bloom filter that isn't. The keys that pass it are grouped and meet the set by partition. The few that the set lacks are sent to all, and a key is in the set if it passes and is none of those.

| Option | Verdict |
|---|---|
| Each task asks, and runs again | A call for each task and holder. It stays for look-ups, and for sets with no filter, as past 4 million keys |
| Count both sides by key | Serves only a count, and a repeated key would cost a second run |
| Have asking send only the keys that weren't found | A task that runs again may ask for other keys, and would take them as found |
| **The same in the plan** (`SmallSide.occursIn`) | Chosen. Its pass has no tasks if the set is sent |

The pass that groups keys must not skip tiles by their index, or a later pass could meet a key that nobody checked.
Random documents are too small for filters. So we once forced a filter that passes nearly all, and ran the exchange's tests and the random joins, records and strings: no difference, and over 3,000 frames had impostors.

`FilterSize.bytesWorthSending` withholds a set from 3 MB on where each worker has few rows. Its 20 ns a byte is from `join-newcomers` on 30 machines; its 60 ms and 300 ns a row are guesses.
**On four workers of one host that is too eager:** the peers' semi-join has a set just past it, and got no faster. The limit should probably rise on few workers.

## Stripes

A broadcast went whole to the root of the workers' number, so at 500 the coordinator and each holder sent it about 23 times. `Stripes` now chooses stripes and copies by a model, with [the third round's](joins.md#the-third-round) 3 ns a byte.

| A table of 0.8 MB, counted in one process | 64 workers | 500 |
|---|---|---|
| from the coordinator in the whole query, MB | 3.4 | 17.8 |
| from the busiest holder, MB | 2.7 | 7.1 |
| calls | 403 | 1,977 |

After that count we capped the copies at 8, or 8 MB in all, since queries share the coordinator. The test allows a holder twelve tables' worth, and the coordinator that and 10 KB a worker.
A deeper tree would take a superstep a level. A look-up's limit is still 8 MB at any size of cluster, since its only other way is asking.

## Wrong guesses

- Without positions, rows with equal keys merged, and four of `JoinsTest`'s answers were wrong before it landed. A reused table had always forgotten that it held rows, and positions had hidden that.
- We meant to drop the round that counts pairs. It is what refuses a huge join quickly, and the second round takes only 5 to 15 ms where partitions stay merged.
