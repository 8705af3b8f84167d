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

## The second hunt, with JSON

The first hunt never ran on JSON, whose plain shapes have other names. With those bound, **128 of 1,500 random queries were over 2 on JSON, and 18 of 1,500 on XML.**
Nearly every page of a deep JSON document was among them. After the changes below, with the same seeds on a busier machine, it is **32 on JSON, and still 18 on XML.**
Most of those are of the first two kinds under "What remains".

The worst deep shape ÷ balanced, and its task ms a GB: 16 MB of XML or 32 MB of JSON, the least of many runs, on eight cores kept apart on a busy VM. "Before" is 90b9b704, run at the same time.
Other work on the engine is in the differences. No balanced time rose by more than a quarter but the walk's, whose code didn't change. Ratios vary by a third.

| Query | Before | After | What changed |
|---|---|---|---|
| `count(//*/(.//*/c)[16])` | 5.8; 138,000 | 1.2; 7,530 | [starts call their nodes](positions-on-any-path.md#calling-nodes-by-their-place) |
| sums, maxima and masks over 10,000 ancestors | 3.1 to 5.5 | 1.2 to 2.0 | [windows](windows.md#width) |
| `for $n in //*/node() return $n/ancestor::*[1]` | 4.7; 3,170 | 0.9; 581 | only the page's nodes are read, for three more passes |
| `for $n in //a return $n/ancestor::a[2]/b[last()]` | 3.3; 18,700 | 1.2; 1,820 | the same |
| the walk above | 1.5; 14,200 | 1.0; 16,300 | nothing. Its 2.9 didn't come back with longer runs |
| `//*[@w = ancestor::a/@w]` | 1.6; 26,600 | 1.1; 21,600 | nothing; other runs gave up to 2.4 |
| a product of counts, a top ten by depth, a group by depth, `(.//b/..)[3]` | 0.8 to 1.4 | 0.7 to 1.4 | |
| JSON: `//w/data()`, a page | 23; 1,970 | 0.6; 51 | fields before a hole are counted without unfolding, and the page's tiles are known exactly |
| JSON: `//*/name()` | 18; 689 | 1.4; 66 | the same; other runs gave 2.1 |
| JSON: `//_/count(preceding::w)` | 8.7; 2,510 | 0.7; 62 | all before less the ancestors: one pass for three |
| JSON: `//*/number(string(.))` | 7.1; 178,000 | 1.1; 17,400 | a pattern that starts with `^` stops when it has failed |
| JSON: `count(//node()//c)` | 3.5; 1,560 | 1.3; 575 | a tile below a marked ancestor needs no summary |
| JSON: a top ten by depth | 2.5; 869 | 1.6; 487 | a piece's last tile goes first; before, each tile beat all above it |
| JSON: `//_/(.//_[l = 'b']/..)[3]` | 1.5; 2,050 | **2.2**; 1,440 | the balanced tree gained more |
| JSON: `//*/string(../l)` | 19; 3,410 | **2.1**; 267 | the hole's parent's pick needs no other position |
| JSON: `count(/*/*[1])` | 37; 1,190 | **8.6**; 113 | a tile tries only the worlds that those above leave. Each piece's top tile is still unfolded |

Totals of objects over one level are now lazy by row, which the first hunt had asked for. One query went from 2.2 to 1.6, which is within the noise.

**Wrong guesses.** We expected positions to be the largest kind, and it was plain listing. Counting a tile's fields before its hole in a loop over gaps left
a ratio of 3; the JIT made no vectors of it, and the bit planes of the runs did.

## What remains

**The promise doesn't yet hold for every query.**

- **A query that wants few nodes, and looks up or sideways from them.** The balanced tree skips nearly all tiles, and a chain has to summarize each, since a summary can't know
  that nobody below will ask. `//*/sum(following::w//*/w)` took 14 times as long for its first page, and queries with no match at all up to 125 times 20 ms a GB.
  Finding the wanted tiles first, and summarizing only what lies above them, would fix pages; it costs supersteps, and wasn't built.
- **Queries whose work is in their items.** A chain has four times the parents, and `string-join` over 20 ancestors has 16 times the items and took 17 times as long. The distinct depths of a chain took 34 times. We didn't time these at equal counts.
- **A fold over `*` in JSON** unfolds each tile twice on a deep shape and once on the balanced one: 2 to 3.4.
- **Ties in a sort** on fields that follow the nested child, where each tile has earlier nodes than the last: 5 to 11.
