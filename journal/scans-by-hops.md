# Scans by hops

Times are task ms a GB of the `random` shape (75 million rows), on 400 MB. Both builds ran in one JVM, with a class loader each, and took turns.
The VM was a 32-vCPU AMD EPYC (family 26) at a load of 80 to 190, so compare only within a row. "AVX2" is `-XX:UseAVX=2` there.

## The problem

DuckDB's wait was 12 to 14 times ours for Q1, Q2 and Q4, on a machine with AVX2, and should be 15. We profiled with AVX2 and a worker's flags, by compiled method:

| Share of Q1 | |
|---|---|
| copying and checking 16 planes, 150 MB a GB | 24% |
| pairing brackets within words (`Spans`) | 17% |
| carrying marks along the spans, and across words | 7% and 13% |
| comparing planes | 13% |
| all else, of which nothing had 2% | 26% |

**The roofline** is the first row: 17 ms a GB of about 65. A part has one checksum, so a comparison can't read fewer planes. Even with no scan at all, the
three queries would be about twice as quick as now. The goal of 40 times DuckDB is out of reach of this format.

## The design

[Pairing](scans-on-links.md) mirrors two words in each round, because a carry only runs upward and a close has to find its open. AVX2 takes about nine operations for each.

But which closes get paired doesn't depend on which open of a run is taken away, as in parking cars. So take the *first* of each run, which a carry can find,
and move the others up by one bracket. Every open then hops until it lands on its own close, and has passed over exactly its span.

| Scan | What hops | Operations a round, by our count |
|---|---|---|
| ancestors (Q2) | the opens, and each marked row's first child behind them | 16 |
| descendants (Q4) | the closes, on words that are mirrored once. A mark stops them all | 12 |
| parent (Q1) | the opens, with a bit each | 26 |
| any of them before | | about 42 to pair, and 6 to 11 to scan |

A parent's bit was the hard one, since what an open pushes depended on its earlier siblings. Such an open only puts back what the close before it took. Leaving both out
makes every pushed bit known at the start, and takes the stack's answer out of the chain from word to word. The sibling and child axes still use spans.

Comparisons of planes had two faults. `> 500` also tested for `<= 1000`, the tile's maximum, which doubled the work. And the loop over planes was the inner one, so each load
checked its bounds. It is now a pass over the mask for each plane. Together they went from 13% of the old time to 6% of the new.

| Medians of 30 | Q1 | Q2 | Q4 |
|---|---|---|---|
| AVX2, a worker's flags | 64 → 47 | 57 → 43 | 61 → 51 |
| AVX2, the launcher's flags | 71 → 47 | 59 → 45 | 66 → 50 |
| AVX-512, a worker's flags | 47 → 35 | 40 → 34 | 45 → 40 |
| AVX-512, the launcher's flags | 60 → 50 | 53 → 45 | 59 → 53 |

Copying and checking are now about a third, and so is the scan. Its rounds wait for each other, and the last is mispredicted.

## Against the release

Every run behind [the table in the docs](performance-before-0.6.md#plain-shapes), on commit 527a8331, with both engines on the same three cores at a load of 120 to 190:

| | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| balanced, release 0.1.0 | 104, 132, 132 | 77, 100, 94 | 186, 260, 264 | 74, 87, 107 | 255, 351, 413 | 355, 446, 337 |
| random, release 0.1.0 | 146, 146, 124 | 107, 103, 86 | 240, 222, 178 | 114, 98, 92 | 335, 261, 274 | 358, 289, 331 |
| chain, release 0.1.0 | 62, 78, 59 | 58, 70, 66 | 125, 162, 111 | 61, 78, 84 | 119, 128, 246 | 250, 212, 357 |
| caterpillar, release 0.1.0 | 72, 82, 99 | 70, 81, 95 | 125, 164, 186 | 69, 80, 92 | 160, 197, 168 | 233, 290, 232 |
| balanced, now | 88, 53, 84 | 49, 66, 97 | 46, 46, 64 | 53, 63, 80 | 250, 260, 251 | 320, 357, 278 |
| random, now | 48, 75, 45 | 44, 70, 47 | 22, 22, 37 | 51, 54, 52 | 248, 284, 229 | 237, 263, 219 |
| chain, now | 42, 34, 32 | 19, 19, 13 | 28, 30, 21 | 24, 24, 16 | 44, 105, 36 | 229, 206, 212 |
| caterpillar, now | 59, 64, 60 | 20, 26, 19 | 29, 30, 33 | 25, 35, 24 | 111, 111, 75 | 242, 294, 230 |

## A helper can't be forced inline

The first version of the parent scan took 114, and in some JVMs all three allocated 35 to 95 MB a query. `-XX:+PrintInlining` said `NodeCountInliningCutoff`.
We had thought that `CompileCommand=inline` [settles the matter](the-jit.md). It doesn't: once a method has 18,000 nodes, only the JDK's own annotation still counts.
A few dozen operations on vectors are that many, and whether a kernel meets the limit depends on what it has been inlined into.

The old scan of descendants did the same in one JVM of seven: 140 MB a query, and 94 ms for 61. `Hops` and `Ripples` now call the Vector API directly, and allocated
nothing in four JVMs with different flags. Other kernels still use helpers. A query's allocated bytes show the fault at once, where a profile only shows a slow loop.

## Sums and folds gained nothing

| `random`, AVX-512 | In all | Stack loops | Unpacking planes | Depths | Copying and checking |
|---|---|---|---|---|---|
| Q5 | 226 | 62%: 0.8 ns a row for ancestors, and 1.0 for descendants | 9% | 5% | 6% |
| Q6 | 267 | 59%: 2.1 ns a row | 9% | 5% | 7% |

The loops take about three cycles a row for each total, and [every other loop that was tried](scans-by-words.md#tried-with-no-gain) lost on some shape. Hops don't carry over:
an addition moves one bit of each open, and a sum has twenty. With free loops the two queries would still take 90 and 110. What would get near that is
[the level order](row-order.md), whose loops take 0.3 and 0.5 ns a row, and which is another stored format. Nothing was built.
