# Sets of values

**Problem.** Of 69 queries written as an analyst would for threads, versions and records, 44 were refused or failed.
They were model-written, by someone who knew where the gaps were, so the share says little; the causes say more. The
largest was that a scan could carry a bit, a number or one node, and these needed several values: `string-join` of a node's
tags or ancestors, its distinct authors, the latest of some strings, `@author = ancestor::post/@author`, `$p[1]` in a group.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| A kernel for each | Five kernels, each over eight axes, picks, walks and groups |
| For `=`, group by parent and value | Only siblings, and a group for every node |
| Bitmaps over a tile's dictionary | A tile may have 30,000 values, so 470 words a row |
| **One monoid: sorted sets with a cap** | Chosen |

A union of sets is commutative and idempotent, so it takes any path with no care for how often a node is reached. Order
comes from the items: `string-join` is a set of (position, text). Keeping only the first k gives a minimum, or a group's first
members. The sets are PCollections' persistent trees, joined smaller into larger, so each row of a chain has its own set for
the price of one insertion. A set past the cap lets go of its items and absorbs all others, which makes the error the same
under every cut. The cap of 4,096 is a judgement: a set may cross the network twice for each piece, and coordinators join them.

`author = ../../author` is common in JSON, where the compiler can't know that a field has one item. It must not pay for sets. So
any one item is compared the old way, and sets are made only of fields that have a second item. On 64 MB of JSON threads and
versions that took the same supersteps as the check that it replaces, and 2.1 and 2.9 CPU seconds a GB against 1.9 and 2.8.

CPU seconds a GB, on 16 MB of XML (about a million elements), one core of a shared AMD EPYC VM, best of two to eight runs:

| | balanced | chain | caterpillar | random |
|---|---|---|---|---|
| `@w = ancestor::*/@w` | 45 | 109 | 67 | 61 |
| `@w = ../*/@w` | 88 | 11 | 65 | 48 |
| `count(distinct-values(.//@w))` | 243 | 125 | 83 | 192 |
| `max(.//*/name())` | 16 | 27 | 15 | 19 |
| the first of a node's sorted descendants | 25 | 34 | 26 | 26 |
| `$n[last()]` in a group | 31 | 32 | 36 | 24 |

That is an object and a few comparisons of boxed values for each row. A larger set takes more comparisons, so `=` over
ancestors missed the bound of twice the balanced time on a chain. `=` and distinct counts need no order, and now use a hash trie.

## The driver's share

On one core the trie made the chain no slower than the balanced tree, and we took the matter for closed. At 64 workers it took 2.8 to 5.0
times as long. Every piece of a spine sends a set of 2,001 weights, and the driver rebuilt, joined and wrote each on one thread.

| How the driver holds a set | µs a chunk: chain | caterpillar |
|---|---|---|
| A trie, built a value at a time | about 560 | not timed apart |
| A trie built at once, with the last eight remembered by their bytes | 78 | 198 |
| **Sorted bytes, joined by merging, and unpacked only by a worker** | 16 | 27 |

That is the driver alone, replaying the workers' replies for 100 MB in chunks of 1 MB on a shared AMD EPYC VM. Remembering assumed that all
pieces send the same set, but a caterpillar's shorter pieces each lack a few values.

`@w = following::*/@w` joined the same two large sets on every row of a caterpillar, and took 7.1 times as long as on the balanced tree. A set now
remembers the last large one that added nothing to it, which gives 0.3. The balanced tree still pays up to the cap on a row: 130 CPU seconds a GB.

## Past the cap

Below nodes that don't nest, each value has one owner, so the cap protects nothing. Yet listing a thread's distinct authors, or joining its scores, failed from 4,097 on.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| A larger cap | A set is sent to every piece of a spine, so the driver's work grows with it. And it is still a cap |
| Always group by owner and value | Every small case would pay for a join, and lose `at` and `position()` |
| Sets for small owners and groups for large ones, in one plan, as counts do | A count is one number either way. A list would have two kinds of row |
| **Run again, by key, once a set has overflowed** | Chosen. No query that worked has another plan, and one that failed pays for its failure first |

In the second plan a distinct value is the first of its owner's nodes that has it: the least rank in its group, which each node looks up. That is a sorted sequence of nodes,
which everything else already takes. A join is gathered in its owner's group and made one string there, so that a task fetches a byte for each character, and not 400 for each item. It keeps the limits
of a join from the root and of a string. Whether a set overflows doesn't depend on the cut, so neither does the plan. The random cases run both plans of each query that has two.

`eval` on a million posts with a 256 MB heap, on two cores of an overloaded host, once each and with ingest: the distinct authors of each thread took 12.9 CPU seconds to count, 18.7 to filter
and count, and joining each thread's scores 20.4. So the two runs cost 6 to 7 µs a post more than a count. Dates, and distinct values that are numbered, have no second plan.

## Wrong answers found on the way

- `(for $p in //post order by … return $p)/string(@author)` came in document order, and `(//a, //a)/name()` without
  its duplicates. A slash made its left side a set even when its right side gave values. 100,000 random cases had missed it,
  because the grammar only put paths before a slash. It now makes sequences of sequences.
- That grammar at once caught the first `reverse`: mapping over it also reversed what each item gave.
