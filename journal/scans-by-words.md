# Scans by words, and numbers on selections

**The problem.** After [three rounds on the kernels](kernels.md), dense JSON still cost three to six times what XML did
a byte, and its folds set the busy hour's p99: 1.4 to 1.9 CPU s a GB. Every field is a row, so a GB has 163 million rows
against 75, and every scan visited them all. In a profile of Q5, finding each row's parent was 20%, and listing and walking
the rows that mattered another 40%. Only a quarter to a third of the rows carry a number.

All figures are from one thread of a shared AMD EPYC VM (family 26), whose speed drifted by a factor of two within minutes.
It has no instruction counters. Two JVMs sharing one core gave nonsense, as their JITs shared it too. What worked was both
builds in one JVM, under two class loaders, taking turns query by query.

## Options

| Option | Verdict |
|---|---|
| Store an object's scalar members as columns of its row | not built. It should make JSON cost what XML does. But a member can be cut off from its object, `*` must still see it, and its position is needed, so every operator would have two cases, and ingest would do more |
| Cache each tile's parents or summaries between queries | not built. Parents are as large as the chunk itself, and cached summaries are a result cache by another name |
| Vector scans on depths, by pointer jumping | not built. We counted 3 to 4 instructions a row against 8, with scatters that AVX2 lacks |
| **Boolean scans on words of parentheses** | built |
| **Numbers packed for a selection of rows, and scans on the forest that it induces** | built |

The design that these replaced is in commit 5a5f30b.

## Boolean scans

These have since moved [to links](scans-on-links.md). The parentheses are still paired to find the forest of a selection.

A word of 64 parentheses is cut like a chunk: what it can't pair is a run of closes, then a run of opens. Within the word,
nodes are paired in rounds from the leaves up, and one addition carries a bit across all the nodes of a round. A stack of
one bit a level joins the words. No depth or parent is ever written out.

We counted two instructions a row and expected 0.17 ns. **The first version was slower than what it replaced** on bushy
trees: Q1 on random JSON went from 571 to 870 ms a GB. Three things were wrong with the count.

- This machine retires about two instructions a cycle, not 3.5, and moving a mask between rows and tokens costs as much as a scan's stack.
- A random tree needs about six rounds a word. Running eight words to a vector helped only once the rounds of different
  vectors were interleaved; one vector's rounds in a row wait for each other.
- We found a tile's roots by a general scan, in every pass: 11 to 16% of Q1. A table of how far 16 parentheses dip now skips
  the words that can't hold one.

Fields that come before any nested sibling need no stack at all, since their parent is the last row with children (`Leading`).

## Numbers

A column is now computed on demand for a `Selection`, and a sum over ancestors or descendants runs on the forest of the
selected rows alone. That forest's parentheses come from one Boolean scan, which is what the word scans really bought.

- A JSON field reaches its object with no scan if it comes before the nested objects, and by one pass over the objects alone
  if it comes after them (`SoleChildren`).
- A recursion over `$n/c/_` had four totals and visited arrays and items. Where those alternate, the arrays are left out and
  it has two (`Relays`). The kernel fell from 29% of Q6 on a JSON chain to 9%.
- A mask that a tile's names or the query's constants rule out isn't evaluated. A fold's search for errors on clean XML fell
  from about 80 ms a GB to 20.
- A spine carries only the columns, or states, that still differ. Vertex covers and circuits never shrink to one on a chain,
  and had taken 2.0 to 3.1 times the balanced time. They now take 0.7 to 1.65.

## Result

CPU ms a GB, before → after, medians of nine on 64 MB.

| | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| XML random | 90 → 113 | 55 → 79 | 149 → 177 | 48 → 81 | 231 → 231 | 274 → 243 |
| XML balanced | 99 → 81 | 56 → 61 | 186 → 189 | 52 → 65 | 237 → 242 | 270 → 216 |
| XML caterpillar | 92 → 60 | 59 → 62 | 169 → 179 | 61 → 61 | 339 → 331 | 364 → 278 |
| XML chain | 78 → 49 | 50 → 54 | 169 → 163 | 54 → 53 | 235 → 218 | 403 → 249 |
| JSON random | 483 → 399 | 297 → 271 | 722 → 397 | 339 → 315 | 1,177 → 581 | 1,212 → 630 |
| JSON chain | 556 → 337 | 450 → 370 | 829 → 515 | 409 → 313 | 1,336 → 561 | 1,931 → 637 |
| JSON caterpillar | 544 → 400 | 447 → 404 | 789 → 581 | 401 → 330 | 1,318 → 742 | 1,595 → 721 |
| JSON versions | 147 → 123 | 129 → 124 | 280 → 249 | 184 → 161 | 284 → 153 | 477 → 303 |

It is a trade: the worst cell fell from 1,931 to 742, and the cheap queries on random XML rose by 20 to 70%, where pairing
is a third of the time. We kept it because the p99 belongs to the worst cell, and kept one way to scan rather than two.
Nothing stored changed. JSON's profile is now flat, with no line over 10%.

**What it cost.** The short cut for trailing fields gave a wrong sum when the field was itself the hole's parent. The
kernels' tests and 3,000 differential cases passed; 24,000 cases found it.

## Tried, with no gain

**A sum over descendants** costs one to five times a sum over ancestors, most on caterpillars and right combs. We took that for
a chain of loads waiting on stores, and ran seven other loops in place, a tile each at random.

| Loop, ÷ the sum over ancestors | Caterpillar | Right comb | Balanced | Random |
|---|---|---|---|---|
| add into a stack by depth (kept) | 4.3 | 3 to 5 | 1.1 | 0.7 to 1.2 |
| carry the child's total in a register | 2.7 | 2.2 | 2.9 | 1.7 |
| suffix sums, pushed in a loop for each close | 1.8 | 1.3 | 1.2 | 11 |
| suffix sums, pushed four at a time | 1.7 | 5.5 | 1.2 | 1.8 |

The last has no such chain and is as slow on the comb, so the guess was wrong or incomplete. None wins everywhere, and
choosing by shape would be tuning to the generator.

**Roots without rounds.** `Roots` pairs a word in scalar rounds, much as `Spans` does in vectors. A table of the roots in eight parentheses
would save that code. Alone in a program, in ns a row, it took 0.30 against 0.18 on a flat list, 0.30 against 0.42 on shallow records, and 0.12
against 0.09 where roots are rare. Flat lists are common, so the rounds stayed until tiles [stored their roots](the-index.md).

**The JIT** needs 10 to 14 CPU s in a new JVM before the kernels reach their speed, and most of that goes to the code between
them. One run each: not inlining that code and compiling the kernels sooner gave 11.3 s; also limiting inlining everywhere and
keeping C2 off the planner gave 7.9. On six documents and nine classes the JIT took 20.7 s, and the safe flags saved 6 to 17% of that, or
nothing with its traps turned off. We left the flags alone, since a vector helper that isn't inlined allocates every vector.
