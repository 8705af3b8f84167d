# Updates

**Problem.** A nested record could not be removed or corrected, and changing 152 flat rows took a rewrite of 1.1 GB. The target: 100 nodes within 2 s of the query that finds them, writing only their chunks.

## Finding the targets

Each `delete` or `replace` becomes an ordinary query whose rows are a position and a value (`UpdateQuery`). So paths, joins, parameters and errors come from the engine. The only addition is a function that gives a node's position.

| Option | Why not |
|---|---|
| Send positions through the coordinator | A tenth of all records is too many |
| List nodes, as export does | A node's cell carries its text and attributes, which the update doesn't need |
| Sort each listing, and give each chunk a range | Several listings have to be merged, and a `replace` needs an `order by` that a nested loop can't always take |
| **Scatter the rows to a partition for each chunk** | Chosen. It is the `Spool` of `nest`, and needs no order |

## Writing the chunks

An append is a list of stretches of old pieces. An update first looked like the same with stretches left out. That needs the coordinator to know every target's steps, so the edits are applied inside a stretch instead, on the worker (`Editor`). The coordinator learns only what crosses a piece's edge, from one inspection of each chunk:

- **A hole inside a deleted node.** Every piece in it goes, and the two sides become one stretch.
- **Texts that come to meet** must become one node, whose open and close are in one piece.

For the texts, merging the two chunks was simplest, but in indented XML a cut lies beside a deleted record about as often as records are deleted, so merges would chain. Moving each text to the chunk before it chains too: deleting all records leaves one text of all their indentation, which one task would gather from every chunk. So only the two ends of a joined text move. Up to 16 small stretches between them move too, and otherwise they stay in their chunks as fragments.

## The census

No census is stored for a chunk. Rebuilding the version's costs as much as an ingest. Running the old chunk through the sealer again, as appends do for their wrapper, may list other names than the version did once there are over 1,024. So a walk counts the old and the new nodes under the version's own list of names (`Counter`), and the difference is applied.

Counts subtract, but types, ranges and the greatest depth don't. They are in doubt only if the old chunks had one and the new ones haven't. Then shared chunks are counted as both lost and gained until the doubt ends. For the depth, a piece's depth plus its nodes bounds what it can reach, so a cut chain needs at most a chunk or two more. Flags that only permit work, such as the forms of strings, stay as they were.

How many elements have a value already depends on the cut in an ingest. So the tests compare that only on uncut documents, and counts, types and depths at every cut.

## Measured

One run each, from the command line with its start, on a cold cluster of eight processes that shared three cores of a busy host. These show orders of magnitude only.

| Document | Change | s |
|---|---|---|
| 1 million JSON records, 52 chunks | the ingest | 6.2 |
| | a count with a filter | 0.6 |
| | 100 neighbours deleted | 1.6 |
| | 100 deleted, from every chunk | 5.3 |
| | a tenth deleted | 3.6 |
| a chain 9.75 million deep | the ingest | 14.2 |
| | the tip's attribute | 5.1 |
| | all below depth 5 million | 3.6 |

So the target is met when the nodes lie in few chunks. Spread over all, an update costs about an ingest of those chunks, since each is walked twice and encoded whole. Copying a chunk's untouched tiles as they are would bring that near the size of the change. It was not tried.

## Beside appends

An update's positions hold only in the version that it read, so it can't be moved onto a later one. It takes a turn, and starts over if it is overtaken. After three tries it is refused, since a long one would otherwise repeat for ever under steady appends.
