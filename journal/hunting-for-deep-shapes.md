# Hunting for queries that mind the shape

**Problem.** The promise on shapes was measured on a few dozen queries that we chose. `bench hunt` draws them from the grammar of the
differential tests instead, and times each on the balanced, chain, caterpillar and comb shapes in turn.

Two first tries misled. With one chunk no piece is summarized, which hid the worst ratios: a window showed 0.8, and 3.1 on three chunks.
And shrinking drifted to queries like `. is .`, whose ratio is a fixed cost, so times under 1.5 ms now count as 1.5.

## Why a deep shape costs more

1. **A scan down needs summaries only of tiles with a hole.** Those are all of a chain's, and few of a balanced tree's. Whatever a
   summary evaluates is extra, once for each such pass.
2. **Three quarters of the balanced tree are leaves,** so work for each parent is four times as much on a chain.
3. **The balanced tree is ten levels deep.** Lists of ancestors are short, and the manifest often gives a boundary that a chain must guess.

## Before and after

The worst deep shape ÷ balanced, and its task ms a GB. `bench hunt --from FILE --megabytes 2`, so 8 MB in three chunks, the least of a
few runs, on one core of an overloaded shared AMD EPYC VM: ratios vary by a third, and times by more. "Before" is the main branch before this work; other changes to
the engine landed in between. No time a GB grew by more than 1.2 at four times the size.

| Kind | Example | Before | After | What changed |
|---|---|---|---|---|
| A range of ancestors | `sum(ancestor::*[position() <= 16]/@w)` | 3.1; 100,900 | 1.1; 1,120 | [windows](windows.md) |
| The same, from the root | `//*/ancestor::a[5]` | 2.0; 4,390 | 1.1; 2,120 | windows |
| A position on a path that is one step | `//*/(.//b/..)[3]` | 3.3; 126,400 | 1.6; 2,600 | rewritten to a window |
| Words under a path | `//*/.//descendant-or-self::b/tokenize(…)` | 3.2; 65,100 | 1.2; 9,850 | not made again for each guess |
| Steps to text where there is none | `//text()/number(ancestor::b[last()]/@w)` | 2.2; 2,980 | no task | the census rules it out |
| Parents without text | `avg(//*/number(string(.)))` | 2.2; 1,540 | 2.1; 211 | one constant a tile |
| The same, searched | `//*[contains(., 'x')]` | 2.0; 762 | 2.7; 123 | no search for each |
| A position on any other path, from the root | `//*/(.//*/c)[16]` | 23; 351,000 | **6.3**; 169,000 | lists share their items; claims merge |
| Listing another row's node | `for $n in //*/node() return $n/ancestor::*[1]` | 4.5; 69,000 | **4.2**; 4,310 | a summary reads one node, not the spine |
| The same, two steps on | `for $n in //a return $n/ancestor::a[2]/b[last()]` | 5.9; 64,300 | **4.1**; 19,900 | windows |
| A walk | `//b/count(descendant::*[last()]/a/.//preceding::*)` | 2.5; 23,300 | **2.9**; 12,900 | nothing |
| A dear test of every ancestor | `//*[ancestor-or-self::*[@w != 'a'] != 'y']` | 1.8; 4,780 | 2.0; 4,650 | a summary tries a few rows first; no gain shown |
| A set of ancestors' values | `//*[@w = ancestor::a/@w]` | 1.4; 13,700 | 1.7; 25,000 | nothing |

The rows listed are 609,000 on the balanced tree and 520,000 to 597,000 on the others, but for "two steps on": 97,000, and 39,000 on the chain
to 104,000 on the caterpillar.

## What remains

**The promise doesn't yet hold for every query.** Most fixes made both sides cheaper and left the ratio, because causes 1 and 2 remain.

- Several passes down whose inputs are dear. A summary that needs one row of a column evaluates all of it, and each pass does so again.
  Columns that are lazy by row, or kept between passes, would fix the kind.
- Claims for a far position on a general path cost their number on each parent. Keys are boxed; longs would lessen that.
- Walks, windows wider than a few thousand, and sorting a node's ancestors.
- Queries whose work is in the answer: a last descendant has ten ancestors on one shape, and all nodes on another. We didn't time these at equal counts.

The hunts were stopped after some minutes each, so we have no share of queries over the bound, and they covered XML only.
