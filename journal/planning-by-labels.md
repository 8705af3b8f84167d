# Planning by labels: fields as frames, and passes that aren't sent

## The problem

On realistic records the release spent 241 task ms a GB (`bench matrix`, weighted by the busy hour's mix), and up to 18 supersteps.
Two causes belong to the planner.

1. Every field was a row, so a filter on one field paired the parentheses of all of them.
2. A plan was made for the worst node that the document might hold. Each scan took a pass, in case it crossed a boundary between pieces.
   Only the census could remove one, and past 1,024 names it is unsure of everything.

All figures here are task CPU ms for each GB of source, on 256 MB of each schema, on a shared 32-vCPU EPYC VM whose load was between 30
and 120. The same code varied by up to 2× between runs, so read a ratio under 1.5 as no change.

## Fields: three designs

| Design | For | Against |
|---|---|---|
| The compiler treats a field as an attribute | attributes are already columns | A field can be repeated, have children, or lie in another tile than its parent. So each step becomes a union of two forms, and positions, sets and errors have to work across the union. It multiplies through a compiler of 87 files |
| A tile projects a view with rows for only the fields that the plan names | no operator changes | The view has to be built for each tile, and the scan from field to parent is still run. Strings still travel to the parent by position |
| **Lanes**: the plan stays as it is, and a field is a frame with its parent's row numbers | The scan from field to parent is no work, for a column of any type. The same summaries come out, so each tile can choose its view | Every operator that sees other rows must know lanes, or say that it doesn't |

Only the third was built; the other two were dropped on paper. What decided it is the last property. An operator that doesn't know
lanes makes the engine unfold that one tile (`TileFrame.chooseView`), and nothing else changes. So every query that the release accepts
kept working on the first day, and an odd node costs its own tile.

To know which lanes a plan needs, each operator declares its `Support` as data, and `Relevance` pushes two words through the graph: where
an operator may be present, upward, and where its value is wanted, downward. The first version was to be a lattice of sets of names. A
bit for each name that the plan mentions, and one for all others, does the same with `&` and `|`.

## Passes: four designs

| Design | Why not |
|---|---|
| Run all passes at once on assumed boundaries, and patch the pieces where they were wrong | On a chain a record is cut at every chunk, so half the pieces would run twice. Groups that workers have merged can't be taken back piece by piece |
| Guess more bits | The cost doubles with each, and a sink of groups can't be kept for each guess |
| Ship the few stranded fields in the manifest, and let the coordinator run their pass | 65,000 tiny tiles a query at full size |
| **Record the labels on the rim** | chosen |

A scan crosses a boundary only through a piece's roots or the nodes above its hole. Those have very few labels, even in a document with
millions of names: for JSON Lines they are `_` and `json`. The manifest lists them (`Rim`). A scan whose input or result can't be on them
is *confined*, and takes no pass. The same test on a piece's own rim spares it the summaries of its tiles.

That leaves `/json/_`, whose scan does cross. It could be guessed, at twice the masks and with no groups. But it depends only on the
labels of a piece's ancestors, and nearly all pieces have the same ones (`Crown`). A worker runs the ordinary operators on a tile made of
just those labels, once for each distinct list. Where a huge record does put `_` on a spine, its passes go only to the pieces below it.

Supersteps stay a matter of the cut, though: a slice that ends among a record's fields puts them on the rim. So the splitter now
chooses its cuts.

## What each change gained

Each row is measured on top of those above it, and before the new columns of numbers and strings unless it says so.

| Change | Gain by itself |
|---|---|
| Rims and the crown, on the old tiles | Supersteps: at most 18 → at most 6, and 2 for 54 of the 61 forms. CPU: 1.12× as a geometric mean. E5 4.9×, E8 2.8×, E2 2.2×, C5 3.1× |
| Lanes and folded tiles, at the old tile size | geometric mean 140 → 80. Forms on small integers 3 to 4× the release; those on ids, doubles and prose hardly moved |
| Tiles of 1 to 2.7 MB, with the first new columns | C1 16 → 7, T1 66 → 18, W1 34 → 24 |
| Scans from a few rows (`SparseScans`), with marks evaluated only on the rows that they see | T1 18 → 11, W1 24 → 11, E4 88 → 48, T11 21 → 11 |
| Sinks before summaries in a pass of guesses, and no scan for a long spine | L4 84 → 45, G1 23 → 17 |
| A nested field's string keeps its source row, and needs no position | L6 1,010 → 84 |
| A test for a repeated field is ruled out where the name is only a column | `[author = ../author]` on a chain 4,300 → 640; a comparison with the previous revision 3,900 → 390 |
| `a/text()` of leaves reads the own value, and expands no tile | `starts-with(text(), …)` on titles costs 0.7; not measured without |

## What went wrong

- **Sparse scans first made a chain slower** (L4 48 → 84). Finding a spine node's close passes most of the tile, so the scan gave up, and
  the fallback then ran twice: once to find the rows seen, and once for the result. Now a tile remembers that it gave up, and no full scan
  is run just to narrow another. At 1% of rows, two sparse scans also cost as much as one full one; a parent is now looked up once.
- **`following::` gave nothing on fields.** A scan that doesn't know lanes said that it was ruled out on them, so the engine saw no reason
  to unfold. The random test found it in 3,000 cases. "Ruled out" has to be true in every view, since it decides the view.
- **`text()` made an error depend on the cut.** Without a row, the error names the element. Whether a long text has a row depends on the
  cut. A query that fails in the short plan is therefore run again in the general one, for its message.
- **Fields after a nested child aren't in document order** when taken by their parents' rows. Listings and picks assumed that they were.

## What was left

- A whole string whose name the census doesn't list takes 4 supersteps, because overlap is checked first. That pass reads only synopses.
  A filter of names in the census would cost 24 KB for each chunk's report, and guessing would repeat the whole query for one odd node.
- A page of rows takes 4, and a page of elements with children 8.
- **The compiler still emits operators straight from the syntax,** and a worker still gets the text and translates it. Literals aren't
  parameters. A translation takes 0.2 to 1 ms, which was 20 to 30% of the cheapest queries on 256 MB, and falls with the size. Literals decide
  abridgements, JSON spellings and folded constants in many places, so keeping plans by form is a rewrite of the compiler, for under 1 ms a query.
  That was a wrong estimate: [the planner](the-planner.md) followed.
