# Fields as columns

All times are CPU on a shared 32-core EPYC VM with AVX-512, at a load of 20 to 45. The same work varied by a third between runs, so
only ratios taken in turn mean much.

## The problem

In release 0.1.0 every JSON member and XML leaf was a row. A filter on one field of a record with ten read the parentheses and labels of
all eleven rows, and scanned from child to parent over them. The same items written as attributes were 2 to 5 times cheaper.

One field is about a hundredth of its record. `count(/json/_[score > 100])` on `comments` has 2.9 million records in a GB. At two bytes
a record that is under 6 MB to copy and check, or about 0.5 ms a GB. The release took 50.

## The design

A field stays a child element in the data model. Only the tile changes: it stores the field as a column on its parent's row, as it does
an attribute, and offers the fields of one name as a *lane*, a view with the same row numbers. Whitespace between children is folded too.
Anything odd stays a row, in that tile only, so nothing is decided for a whole document.

Document order is kept by *runs*: the folded nodes between two parentheses. A tile lists its distinct runs, and gives each filled gap the
number of its run. A table of member orders for each parent was the first idea. It was dropped on paper, because a pretty-printed list of
n children would be an order of its own for every n; as runs it is one run, used n + 1 times. Runs also cover fields after a nested child
with no special case. A member says whether the field has a value, so a run's size in nodes is known, and ranks are sums over gaps.

The rows that have a lane, a JSON type or a column's values are sets, and equal sets are stored and read once.

## What it gained

`bench matrix` on 22 forms and 256 MB of each schema, in task ms a GB. All three columns are one build of the second engine, with folding
and the growth of tiles switched off in the source. One run each, one after the other.

| Form | Nothing folded | Folded, tiles as before | And larger tiles |
|---|---|---|---|
| C1, a filter on flat records | 27.3 | 13.6 | 5.4 |
| T11, the same in threads | 47.6 | 19.9 | 11.6 |
| W5, two fields of XML | 96.2 | 19.1 | 8.7 |
| G1, under ancestors on a chain | 303 | 36.9 | 22.0 |
| T2, a path fold | 171 | 54.7 | 41.1 |
| E4, a path under thousands of keys | 68.2 | 65.8 | 48.3 |
| M4, attributes and whitespace only | 43.4 | 27.5 | 40.2 |
| geometric mean of all 22 | 37.1 | 20.0 | 14.0 |

C1 is still ten times its floor. Opening tiles and reading sections were about an eighth of the samples over these forms; the rest is the
engine's work for each tile and each task, which is why larger tiles gained as much as they did.

## Tiles of records

Weight bounds the tiler's buffer, and counts a field like any row, so a folded tile of `comments` had some 1,600 rows. Making leaves
lighter would have put a test into the tokenizers' loops, and would have been wrong for arrays of scalars, which aren't folded.
`TileSizer` leaves the weights alone and moves the limit, up to five times: each tile says how heavy a full one would have been.

The first plan learnt only from finished tiles. But a slice is 8 MiB and makes about three, so the first is now sized by folding 4,096
rows of it on trial. Tiles a GB: `posts` 360, `comments` 380, `threads` 420, `wiki` 460, `commits` 550, `clades` 680, `map` 800 and
`entities` 1,020. The last three are full by their rows; `map` and `entities` [now have half as many](what-a-tile-costs.md#what-each-change-gained).

A cut used to take a heavy node together with its earlier siblings, which on a chain are its parent's fields. One stranded record in
each tile is enough to put the name on the piece's rim and make every tile a mixed one. A cut now leaves the leaves at both ends of a
forest with their parent. In the eight schemas no name with a lane is also a row, except texts over 256 KiB.

## What it costs

Ingest on one thread, against the same build with nothing folded: medians of seven rounds in turn in one process, on 24 MB of each
schema and 48 MB of each plain shape.

| Document | CPU, folded | And with larger tiles | Stored, of the source: not folded | folded, larger tiles |
|---|---|---|---|---|
| `comments` | 1.09 | 1.17 | 41.9% | 35.7% |
| `threads` | 1.14 | 1.20 | 41.5% | 36.4% |
| `commits` | 1.05 | 1.17 | 35.3% | 26.1% |
| `entities` | 1.19 | 1.22 | 36.4% | 26.3% |
| `clades` | 1.11 | 1.14 | 25.0% | 16.5% |
| `map` | 1.11 | 1.15 | 16.0% | 15.1% |
| `wiki` | 1.18 | 1.50 | 46.9% | 41.7% |
| `posts`, in which nothing folds | 1.00 | 1.07 | 53.9% | 54.1% |
| plain JSON, balanced and chain | 1.42, 1.27 | 1.46, 1.44 | 21.5%, 19.8% | 15.6%, 14.6% |
| plain XML, balanced and chain | 1.03, 1.01 | 1.07, 1.04 | 15.4%, 13.1% | the same |

The aim was 1.1, and it is missed. On `wiki`, two processes side by side showed no difference between the two tile sizes, so the 1.50 is
in doubt. A sink's buffers grew from 5 to 12 MB to 17 to 40 MB, so a worker now limits its sinks by its heap.

A query that needs the unfolded view pays to lay it out: 1.3 ns a node on flat records, and 2 to 4.5 where gaps are as many as rows.
The aim was 1 to 2. On pretty-printed XML such queries take about twice the release's time: `count(//clade/*[last()])` 910 ms a GB against
390, and `count(//title[contains(., 'Network')])` on DBLP, where a few titles have children, 935 against 450. On JSON they are about level.
The second of those [no longer unfolds](searching-text.md#values-with-children). The first still does, and takes about 0.7 of what it did.

## What failed

- **Folding after counting.** The first encoder counted every row by label, chose lanes from the counts, and then took the fields out.
  That was 30% of ingesting plain JSON and 23% for pretty-printed XML. Now one pass parts the rows, on the guess that every leaf is a
  field, and all else works on the rows that stay or on distinct runs. A repeat shows as a lane with more fields than rows, and costs a
  second pass. Against the release, plain JSON went from about 1.9 times the CPU to 1.5.
- **An inner loop for each run,** with fewer tests a row, gained nothing measurable. The pass costs about 13 ns a row on a loaded host,
  spread evenly over its lines. The remaining cure is for the tokenizers to emit runs themselves, which wasn't tried.
- **Placing every value of a view** to read a few strings made the DBLP query three times the release's. A view now goes from a row to its
  value in a few steps. For dense reads that was no quicker than placing all, so it is used below one value in eight.
- **Unfolding by whole words.** Putting each word of a view's masks together in a register, and placing rows with no store that a later load needs, changed
  `count(//clade/*[last()])` from 585 to 563 and two like it for the worse. Its time is spread over six passes on gaps. What would help is a sibling scan that works on runs, and it wasn't built.
- **Scratch arrays kept by the order of requests.** With tiles of megabytes, any slot can grow to the largest array. They are now shelved
  by size. This was changed on reasoning, and not measured by itself.

**A wrong assumption.** The old bound on a tile's rows also kept its depths within the kernels' 16 bits. With a moving limit, a chain around
some records made a tile 104,715 levels deep. The tiler now returns to the base weight when a forest grows tall, and a test holds that.

Whitespace between the roots of a tile has no parent there, and stays rows. That is half of the rows of `posts`.
