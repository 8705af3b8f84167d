# Rows for things that have none

**Problem.** The engine's rows are the document's nodes. So a count of each tag in `Tags="<a><b>"` was refused, and so were
`for $a in //author return $a/../title` and `for $x in (//node, //way) group by …`. In all three, one row stands for several items.

| Option | Verdict (only the last was built) |
|---|---|
| Write out the first K items as a list, as `(1, 2, 3)` is | A plan K times the size, and no K is enough for words |
| A grouping that takes a list of keys from each row | Serves `group by` alone: no `where` on the word, no `lower-case`, no listing |
| Expand a row's list at the coordinator | Serves listing alone |
| **A frame whose rows are the members of a tile's lists** | Chosen |

## The method

Operators that work row by row already ran on rows that aren't nodes: groups. `Parts` makes such a frame on a worker, and
any sink can collect it. A part never crosses a tile, so it needs no summary and no pass.

The compiler needed one new link, from a part to its owner, and that link's reverse. Both carry objects, as a walk does, so
every kind of total could use them as it was. A variable of the owner becomes a route that starts with the link.

Parts have no position in the document. Their order is spelled out as keys, which has three costs: a listing stops at
100,000 rows like a sorted one, a position is found by gathering keys, and an error names the owner without quoting the word.

## Nodes that rows share

A shared node's reference is carried like any other total. With one target it stays on the row, and pages without limit.
With several it is a set, whose items become parts. That is allowed only from a few nodes to their children: `$p//post` would pass
the 4,096 limit on any deep document, so it is better refused before it runs.

After `group by`, `count($p/..)` has to take a shared parent once. A look-up by key and parent would send every pair to the
coordinator. Instead the members' keys meet at the parent, and the first member with each key keeps it. The price is a limit of 4,096 members
for one shared node, which the root of the 16 MB `random` document passes.

## What it costs

Milliseconds for 100 MB of generated XML, on three workers that shared three cores of an AMD EPYC VM; the second of two runs.

| | balanced | chain |
|---|---|---|
| `for $p in //a return $p/..` | 398 | 413 |
| `for $p in //a return $p/../b` | 2,347 | 264 |
| `group by $p/@w`, with `count($p/..)` | 1,252 | 1,208 |
| the same over `(//a, //b)`, with `count($p)` | 217 | 112 |
| `group by` each part of `tokenize($p/@w, '5')` | 599 | 401 |

Counting each word of 100 MB of `threads` took 652 ms. A tile's parts are all in memory at once, so a thousand siblings
that each list all the others get `QUERY_OUT_OF_MEMORY`, which `SmallHeapTest` holds.

A wrong guess: lists of paths that overlap seemed to work, since 24,000 random cases agreed. They were all being refused,
under another message. Reading the shortest refusals of each kind found it.
