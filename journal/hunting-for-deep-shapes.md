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
Most of those wanted few nodes, or had more items on a deep shape: see [the third hunt](#the-third-hunt-few-nodes).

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

## The third hunt: few nodes

Two more seeds gave 27 of 1,000 in JSON and 15 of 1,000 in XML. The ratios over 10 all had one cause. The query wants few nodes or none, so the balanced
tree skips nearly every tile, while a chain summarizes each, since a summary can't know that nobody will ask for it.

| Way | Verdict |
|---|---|
| A first pass that finds the wanted tiles | Not built. It adds two supersteps to every look-up |
| A step to a name that the census lacks gives no nodes, in the compiler | Not built. An empty path is a constant, so what is accepted would depend on the document |
| Tile summaries made lazily, when a boundary is asked for | Not built. It needs a second frame, and loses the visit that a summary shares with the tile's own work |
| **Spread the demand over the skeleton,** from what is known without a pass | Chosen. No query takes more supersteps |

Each sink is wanted on some parts. A scan then needs only the parts that those can see: the ones above, below, or in the same family.
The same code runs on pieces in the driver and on tiles in a task (`Demand`, `Seen`). Five things narrow a sink:

1. **The census.** A name that it lacks is present nowhere, and so is whatever needs it. Such a query often sends no task.
2. **Depth.** A path from the root ends at a known depth.
3. **A page's ranks,** once they are solved, say which pieces and tiles have its rows.
4. **The same before they are solved.** If a page's worth of rows precedes a piece's hole, the page isn't in the hole. This is what spares a first page the extra pass.
5. **The synopses,** in a deep piece. They are asked before any tile is summarized, until three more tiles have been busy than idle.

A pass now summarizes only the tiles that its piece's summary needs, which for a parent or a sibling is the top and the bottom. Later passes add what they lack.

Ties in a sort had another cause. Fields that follow a nested child get earlier from tile to tile. The visit now starts at the deepest tile, and a tie loses by its side of the hole.

The worst deep shape ÷ balanced, and its task ms a GB: `bench hunt --from FILE --format json --millis 500`, so 16 MB in three chunks, on three shared cores of a busy VM.
"Before" is a3cf66a1, and other work on the engine is in the differences. A time under 94 counts as 94 in a ratio. Ratios vary by a third.

| Query | Before | After | By |
|---|---|---|---|
| `//node()[c/v = 1]`, with no `v` | 9.4; 882 | no task | 1 |
| `sum(//*/(min(c//self::c/v)))` | 14; 1,330 | no task | 1 |
| `count(/*/*[1])` | 1.0; 68 | 1.0; 49 | 2. It is one tile now, at any size |
| `//*/sum(following::w//*/w)`, a page | 5.3; 5,480 | **2.6**; 785 | 3. The balanced tree went from 1,030 to 301 |
| `//*/count(preceding-sibling::c[position() mod 2 = 1])`, a page | 7.7; 718 | **3.3**; 313 | 4 |
| `//_[w = 5000]/string(../../l)`, with no match | 3.1; 289 | 1.0; 8 | 3 and 5 |
| `sort(//w/name())` | 4.3; 1,060 | 0.8; 252 | ties |
| a top ten by `w mod 2` | 2.7; 1,030 | 1.1; 471 | ties |
| `sum(//_/local:h(.))`, a fold over `*` | 1.6; 1,700 | **2.1**; 2,350 | worse: see below |

On fresh seeds, 9201 and 9202, with 600 queries each:

| | Over 2, before | After | Over 4, before | After | Worst, before | After |
|---|---|---|---|---|---|---|
| XML | 12 | 6 | 5 | 1 | 24 | 4.2 |
| JSON | 19 | 18 | 7 | 1 | 11 | 7.5 |

**The busy hour.** With both builds taking turns in one JVM, on 96 MB of each schema, the 61 forms and Q1 to Q5 on two shapes had a geometric mean of 1.00, and the same supersteps.
Four forms on threads took 0.72 of their time. The cheapest look-ups took up to 1.13, which is 8 µs on the whole document. We trimmed that path afterwards, and didn't time it again.

**Wrong guesses.**

- Asking the synopses first cost Q2 a tenth on the balanced tree, where few tiles are summarized anyway. Only deep pieces do it now.
- Nobody sees the top piece from above, so we stopped summarizing it. A fold of the root then waited in its last pass for one task that read that whole piece.
  So a piece that wants a scan summarizes itself beside those below it. But where every piece wants it, that reads the top piece twice: 1.4 times the task time
  on 24 MB of a JSON caterpillar. Doing it only where few pieces want the scan (in `Errands.see`) took that from 61 ms back to 43.
  That condition [went in later](bugs/known-01-deep-shapes.md).
- We took `count(/*/*[1])` at 8.6 for a cost of each node. It was one of each piece.

### At equal counts

The same method, in XML, after these changes. The balanced tree is ten levels deep.

| Query | As it comes | At equal counts | How they were made equal |
|---|---|---|---|
| a group by depth | 16.5, for 11 keys against up to a million | 1.0 | by depth plus the count of `preceding::*`, so a key a node |
| distinct depths | 12 | 1.0, and 0.7 | the same, and depth mod 10 |
| `string-join` over ancestors | 3.5 for 20 of them | 2.0 | 5 of them |
| distinct values of 5 ancestors | | 1.2 | |
| `string-join` over children | | 0.7 | every shape has a child a node |

## What remains

This is how the third hunt ended. [Most of these were taken up later](bugs/known-01-deep-shapes.md).

**The promise doesn't yet hold for every query.** In the last hunt 1% of random queries were over 2 in XML, and 3% in JSON.

- **A few nodes that see everything.** The first page of `//_/sum((.//*)[1]/w)` takes 5.4 times: on a chain the whole document lies below those nodes.
- **A filter near the root that fails, before `//`.** `count(/*/_[l = 'a'][w = 1]//*[1])` takes 11 times. One pass tries both answers for every piece of a chain. Knowing first would cost two supersteps.
- **A page of nodes in JSON,** such as `/*/*`, unfolds a few tiles on a deep shape: 2 to 3.4 on 16 MB. In 14 of the 18 JSON cases the time a GB fell by half or more at four times the size,
  which suggests a fixed cost. We didn't confirm that on large documents.
- **Work for each parent,** of which a chain has four times as many: `//*/number(..)` takes 2.5. `for $n in reverse(//c) return $n/..` takes 7.5, for 3.3 times the rows.
- **A fold over `*` in JSON** that is read on every item unfolds each tile twice on a deep shape and once on the balanced one: about 2.
- **Some sorts** on fields that follow the nested child: `reverse(//w)` takes 2.3, and `//_[l = 'a']/w` by value 3.4.
