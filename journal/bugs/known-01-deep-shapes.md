# known/1 and seen/05: some queries take far longer on a chain (partly fixed)

**Found by** a model reading the journal and the manual against the brief, and by one that timed queries at 64 workers.

**How it showed.** Chain over balanced, on 1 GB at 64 workers on one busy host: a group by depth 40 and 57, distinct depths 33 and 34, `=` in a window of 20 ancestors 4.3 and 4.5,
and a page of `//_/sum((.//*)[1]/w)` 3.0. The brief allows 2. [The hunt](../hunting-for-deep-shapes.md#what-remains) had more cases on one core.
[Performance](../performance-before-0.6.md#a-chain-at-64-workers) has today's figures.

## Groups by depth

**Cause.** A chain has a key for each level. On 96 MB, 6.2 million keys were hashed in the tasks (180 ns each), sent (19 MB), and merged and sorted again (260 ns each). A balanced tree has 13, at 5 ns a node.

| Way | Verdict |
|---|---|
| A bitmap of the keys, and then a pass for those of the page | Not built. It serves distinct counts and pages by key, but no filter, maximum or top ten of the totals |
| A pass that finds each piece's range of keys | Not built. It is exact, but a third pass where the balanced tree has two |
| Settle each tile as it is visited | Not built. Every tile would need margins, and the result would depend on the order of the visit |
| **A piece takes the middle of its range for its own, and the driver checks** | Chosen |

A tile totals its groups in arrays indexed by key (`Stretch`). After its last tile, a piece collects the query's sinks over the keys that one tile alone has, but for 40 at each end, as if they were one more
partition (`Settling`). The others are grouped as ever. Each piece reports its range (`Claims`). If another's reaches into the settled part, the query starts again without settling, so a wrong guess costs time and never the answer.
It is tried only for one key that counts ancestors or descendants, on a skeleton with one long spine. A balanced document runs as before.

A sink that needs another's result, as `[position() <= 10]` does, has the pass run again, and a top ten only on the chunks that have its groups.

**What it costs.** A task holds up to 3 million totals, 24 MB, until its piece ends. A document with side branches of over 40 levels may run the grouping twice.

**A bug on the way.** The first version sorted a piece's stretches by their starts alone. Where two began alike, what was settled depended on the order of the tiles, and a task that ran again for a lost run can visit them
the other way round. A group then went missing. The default 8 seeds passed, and 1 of 100 more failed. It was never released. `aTaskThatRunsAgainLeavesTheSameRest` has that seed.

## What each change gained

CPU ms of the driver and all tasks on one core of a busy VM, the least of a few runs, where a repeat can differ by half. Each query is touched by its own change only, but for the window's three.

| Query | MB | Chain ÷ balanced, before | After | The chain's ms | Change |
|---|---|---|---|---|---|
| distinct depths | 96 | 58 | 0.9 | 2,321 to 110, still warming up | settling |
| a page of groups by depth | 96 | 42 | 1.4 | 2,818 to 51 | settling |
| `for $n in reverse(//c) return $n/..` | 48 | 3.7 | 1.2 | 354 to 129 | a tile before the page's bound is ruled out, so it reads no parent to hand down |
| JSON: `reverse(//w)` | 48 | 1.8 | 0.7 | 92 to 22 | the same |
| `=` in a window of 20 | 48 | 3.0 | 1.6 | 2,844 to 1,453 | a window's sets stay unmerged, with a bit for each value to steer a look-up |
| `//*/number(..)` | 48 | 2.1 | 1.0 | 108 to 26 | the test for `INF` ran on each parent's empty string, and now runs once |
| JSON: a page of `//_/sum((.//*)[1]/w)` | 48 | 3.0 | 0.7 | 107 to 25 | no field is ranked if a row precedes them all |
| JSON: a page of `//_/sum((.//w)[last()])` | 48 | 2.5 | 0.9 | 152 to 20, with other collectors | fields after the hole are in the reverse order of their rows |
| JSON: `//_[l = 'a']/w` by value | 48 | 2.4 | 1.2 | 861 to 394 | one field's rank walked the whole subtree before it, and now skips by words |
| JSON: a fold over `*` on every item | 48 | 1.3 | 1.1 | 138 to 116 | the measured condition in `Errands.see` |

At 64 workers the window stayed at 2.4 to 2.8 after its first change. Sharing a total among rows with one window gave nothing that we could see (2.7 on four workers). A signature of 256 bits for 64 and a ledger
without a closure for each entry then took it to 1.6 to 2.0; we didn't time those two apart. Reading only a top ten's chunks again took it from 3.2 to 2.2 at 64 workers.

**The filter near the root** needed no change. Its 11 was measured on 16 MB in three chunks. On 96 MB it is 1.3, and at 64 workers 1.2. We think that the balanced tree's top piece, which knows the answer, was most of the small document.
A page of `/*/*` is 1.0 at 64 workers, so that was a fixed cost.

**What failed.** Reading the parents of only the page's rows, as an unsorted page does, gave 0.8 for `reverse`. But it took the balanced tree from 5 passes to 9, and we took it out.
Leaving only unions of up to 64 values unmerged kept a window of 200 at 11; without that cap it was 4.5.

## A second key

A `CompoundStretch` numbers the values of each other key within the tile, and counts the rows into the order of all keys. The claims still go by the depth alone, since a group with a settled depth can be nowhere else.
Settled tables are no longer in the order of their keys if the depth isn't the first. So a listing compares a table's first keys before it skips the table; without that the random test found a wrong page.

## Windows

One counting set follows the window from row to row (`Sliding`, `SlidingSet`), and answers `=`, the distinct count and the check of the limits. Counting references in the unmerged sets could not work: neighbouring windows of a doubling table share no node.

In one run of `bench hunt` on 8 MB and a busy host, the worst deep shape took 1.1 times the balanced one's task time with a second key, and 1.6 for `=` in a window of 200 and for a distinct count in one of 20.
The earlier 34, 3.5 and 3.3 were on 32 or 48 MB. None was timed at 64 workers.

## Pages of groups by depth

At 64 workers a page had taken 2.8 to 3.5 times as long on a chain, sorted by a sum 3.4 to 4.2, a top ten 2.2, and groups of groups 2.0. One thread showed nearly the same ratios, so we profiled there.
The figures are CPU time on 128 MB in chunks of 2 MB, as chain ÷ balanced, on a busy host where a repeat can differ by 0.3. Each column adds one change.

| Query | Before | Quotas | Blocks | Few rows, and more |
|---|---|---|---|---|
| a page | 2.6 | 1.6 | 1.4 | 1.3 |
| sorted by a sum | 4.5 | 1.8 | 1.4 | 1.4 |
| a top ten | 1.9 | 2.0 | 1.3 | 1.2 |
| grouped again | 1.9 | 2.2 | 1.4 | 1.2 |
| the deepest first | 5.6 | 2.6 | 1.9 | 2.0 |
| with the name as a second key | 2.9 | 2.1 | 1.0 | 0.9 |
| JSON, sorted by the count | 2.8 | 2.0 | 2.0 | 1.6 |
| an average beside a sorted maximum | | | 2.6 | 1.8 |

- **Quotas.** Each piece listed 1,000 rows, as objects, and the driver merged them all. Ties go to the lower key, so the n-th piece is likely to have at most an n-th of the page. It lists that and some to spare, and names its last row.
  If that row is on the page, the piece is asked again for a whole page: first the two likeliest chunks, and then eight times as many each time. In the order of the keys, a piece lists only eleven rows if those before it should fill the page. That rule came last, and wasn't timed by itself.
- **Blocks.** A chain's groups are consecutive, so their totals are copied, and a second key needs no sort.
- **Few rows.** A page's fields were computed for a whole tile's groups, and now only for its candidates. A list of consecutive groups is no longer made to read one. The test for consecutive groups uses the Vector API, since neither of two plain loops got faster.

**Rejected.** The same small quota for every piece. The sum's best groups tie, and lie in the first 3% of the chain, so every such query would have asked again.

**A test was wrong.** It allowed three pages' bytes, but measured a page on a document of one piece, which is never settled. That came to 0, so it could not have passed. It now allows two pages of 20,000 bytes.

## A median for each depth

A distinct count, a median, a first member or a least string has a table of its own, which was sent for every level: 22, 14, 7 and 9 times the balanced CPU time on one thread.
A long spine now has the page [ranked first](../late-columns.md) from the start, with its groups settled. The page's own groups are then fetched from their chunks, and those tables are filled for them alone. That gave 1.6, 0.9, 1.7 and 0.4.

**Cost.** One more pass, on any document whose spine has over 2,500 levels and 32 for each row up to the page's end.

## At 64 workers

`bench/chain.py --seconds 11` on a quiet host of 32 cores, with 0.4.0 and 7808db16 in turn, three clusters each. Chain ÷ balanced:

| Groups by depth | 0.4.0 | 7808db16 |
|---|---|---|
| a page | 3.1, 2.7, 2.5 | 1.9, 1.7, 2.2 |
| sorted by a sum | 4.7, 3.7, 3.6 | 1.7, 1.7, 1.8 |
| the deepest first | 5.0, 4.7, 4.6 | 2.4, 2.3, 2.3 |
| sorted by an average | 5.8, 5.4, 5.7 | 3.4, 3.7, 3.4 |
| by depth and name | 3.2, 3.3, 3.3 | 1.7, 1.6, 1.5 |
| the ten widest | 2.2, 2.1, 2.2 | 1.9, 2.1, 2.2 |
| grouped again by width | 2.0, 2.0, 2.0 | 1.8, 1.9, 1.8 |

One thread had promised 1.2 for the last two, and they hardly moved. So what is left there isn't work in the tasks; it hasn't been profiled.
The balanced waits were 0.68 to 1.23 times 0.4.0's. The filter that ran first took 96, 120 and 108 ms on 0.4.0, and 160, 106 and 110 ms after.

## Still open

| Kind | Ratio | Why |
|---|---|---|
| Groups by depth, the deepest first; sorted by an average; by depth and name in JSON | 2.0 to 2.2; 2.8; 2.2, on one thread | Each level takes a selection, a division or a counting sort. Any costly expression that filters or orders the groups is computed for each level |
| Groups by a sum over ancestors | 9.8 | The sums wander, so pieces share their keys, and they aren't settled |
| Groups by depth that are filtered or sorted by a median or a distinct count, grouped again into over 2,500, or on several long spines | not measured; as before | They aren't settled |
| A window whose targets have over 8 values each, or that is compared with such a set | not measured; as before | A target may enter and leave for each row, so these don't slide |
| Storing every group by depth | not measured | **No fix is possible.** 1 GB of chain has 65 million rows, and the balanced tree 14. Rows are stored at 2 to 3 million a second, and the whole balanced query takes 60 ms |

**Tests.** `ChainWorkTest` counts bytes sent, tiles, tasks, rankings and allocation, and the rows listed for a page. Two of its tests, for a median that sorts and for a sum as the key, are expected to fail. `GroupsByDepthTest` compares settled groups with the evaluator on workers that lose runs; it fails if the driver's check is taken out, if no piece is asked again, or if the wrong groups are fetched.
`AbridgingTest` counts tests of strings. `DeepFieldRanksTest` checks the skipping rank, but can't tell it from the slow one.
