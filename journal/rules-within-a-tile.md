# The rules within a tile

The manual describes [the algorithm](../docs/internals/algorithm.md) and [the layout](../docs/internals/storage-format.md). These are the shortcuts and thresholds behind them, as of 0.6.0.

## Passes that are left out

Steps 1 and 2, or 3 and 4, are one **pass**. A scan of a scan repeats 1 and 2, but most scans take no pass at all. The manifest lists the few labels that are roots of pieces or lie
above their holes (the **rim**), and each piece's ancestors by label (the **crown**).

| Scan | Takes |
|---|---|
| one that involves no label on the rim, such as from a record to its fields | no pass: each piece settles it alone |
| one among the items of a record's arrays, or from them back to the record, such as `tags/_[1]` | no pass, unless such an array lies above a hole. The items share the records' name, but the path shows that they [aren't on the rim](nested-members.md) |
| one down a path of names, such as `/json/threads/_` | no pass, if no piece lies more than 64 levels deep |
| one that only some pieces can affect, such as those inside one huge record | a pass on those pieces |

So a query on records takes two supersteps, however many names the document has. A page in document order takes two more, to read the rows that were counted first,
unless [every piece has so few](look-ups-in-one-pass.md) that it has sent them with its count. `spinecut explain NAME QUERY` shows the plan for a document.

A sorted page of up to 50 rows takes two more on 480 chunks or more, and 40 for each worker. One task in 32 runs first, and the others are sent its best rows as [a cutoff](a-cutoff-for-top-tens.md).

The last pass does without boundaries if they come down to three bits, or only add constants to a
maximum or minimum. Each piece then reports its result for every value of the bits, and the coordinator
picks the true one. So `count(//a[@w > 900]//b)` and the heaviest root-to-leaf path read the data once.
Within a piece, a tile tries only the values that the tiles above it leave possible.

Within a piece, a marked ancestor or descendant in one tile settles the question for every tile below or above it. Those read nothing to ask it.

A piece or tile is summarized only if a node that the query wants can see it. The document's names, the depth of a path from the root and a page's ranks say
where those nodes may be. For a parent, children or siblings, a piece's summary needs just its topmost and lowest tiles.

## Views and scans

A JSON scalar member or an XML leaf child is a **field**: a column of its parent's row. Operators run on it as they do on rows, and
nothing has to carry its value to the parent. A field that is repeated or has children is a row instead, and costs only its own tile.
So does an operator that needs every node in order, such as a sibling axis over fields: the engine **unfolds** the tiles where it has work.
A field's columns are as long as the tile, however few rows have that field. So a wildcard such as `*` also unfolds a tile if the fields that it reads,
times the tile's rows, are more than 262,144 and more than its unfolded rows times four, or times the names in the query if those are more.

A tile of nested records is visited by its [paths](../docs/internals/storage-format.md#paths), with a frame for each one that the plan may want (`Paths`), and its shape isn't read.
An operator is ruled out path by path, which settles most checks on types and on single values.

| Step on paths | Costs |
|---|---|
| between an object and its member, or an element and its only child of a name | nothing: they share their rows |
| into or out of an array, or along its items | for a mask, a few operations for 64 items (`Runs`); for values, a copy of the packed column (`Transfer`) |
| to ancestors or descendants | those steps, for each path that has something to give |
| a node's position in the document | a pass over the tile's shape |

The tile is shown as it is stored if any operator that has work there needs more (`FollowsPaths`): the order among nodes of different paths, the text of an element with children, a fold, a walk, or what lies below a closed path.

Each tile has a **synopsis** of its names and value ranges. Operators say where they can be present, so most tiles that
can't match are skipped without reading anything else. The tests that an answer can't do without, such as a look-up's key, are asked first.

The manifest has [such ranges for each chunk](../docs/internals/storage-format.md#the-ranges-of-chunks). Before a pass, the driver puts the same questions to them (`Pruning`): for the whole version, and then for each half of what is left.
So a look-up of an id that rises, or a narrow window of time, sends tasks only to the chunks that may match. It stops halving at 64 stretches, and doesn't begin unless one of four evenly spread pieces is ruled out.

For numbers that nest, the synopsis also has the range of their sums over ancestors and over descendants. A comparison of such sums is
settled from those ranges and the boundary where they allow. For a maximum or minimum, a piece's tiles are read from the most promising,
for as long as one may win.

| Work | How |
|---|---|
| a filter on names or numbers | on the stored bit planes, 64 rows a word. A mask that the tile's names rule out isn't evaluated |
| which rows see a marked row on an axis | on the tile's **links**: the rows with a child, and those with a next sibling. They [pair up as brackets](scans-on-links.md) within each word of 64 rows, or [hop to their partners](scans-by-hops.md), and a stack of bits joins the words. A very few rows look for their own neighbours instead |
| a nested member's value on its record, or a parent's on its children | only a mask moves, and the column [follows for the rows that are read](picks-without-positions.md), packed and by dictionary code. Where members and parents pair off in order, it doesn't move at all |
| a sum, maximum or fold | one pass with a stack indexed by depth, over only the rows that give or want a number. Where those have their parents on one path, or each parent's come in one run, a sum is a running sum in vectors |
| a sum or extreme down a path of children, from rows that don't nest | only masks go down, and the numbers at the end come in one run for each row |
| the nearest sibling's value | a mask is carried up to the next candidate, and the column follows as above |
| `=` with a list of the row's record, ancestors or siblings | the values are numbered, [for only the rows that are asked about](comparisons-within-records.md). No set is made, unless part of it lies beyond the tile |
| two strings that both vary | as numbers if both are stored as timestamps or integers, by code within one dictionary, and otherwise by their stored lengths first |
| a total over any other path | a few look-ups a row in an automaton, which is built as the document asks for it |

## Limbs

| Work on limbs | How |
|---|---|
| sums, differences, products, sums over an axis | limb by limb, with no carry, and only for the limbs that are then needed. Those of a few huge numbers are computed on only their rows |
| a comparison or an extreme | the first limb settles each row that the others can't tip. Only the rest go on to the next |
| a maximum over an axis | a scan finds each maximum's row by the first limb, or by a double where magnitudes differ, and looks further on a near tie |
| rounding | by the first limb below the last place, and exactly on the few rows that lie near a step |
| a quotient | estimated in doubles with a bound on the error, and divided exactly only on the rows that are in doubt or summed |
| a fold | by the same generated kernel, on up to eight limbs side by side |

What is left takes an object a row: folds on still more limbs, square roots, and sums of quotients of numbers past 62 bits.

## Which fields stay rows

Fields and whitespace are **folded** tile by tile, and any of them may be a row all the same. A field stays a row if:

- its parent is in another tile, or is an array;
- it follows other text, or an earlier field of its name under the same parent;
- a fifth or more of the tile's elements of that name would stay rows;
- its name is longer than 64 bytes, or isn't among the tile's 128 most frequent.

A query that needs document order among fields reads the **unfolded** view, which has a row for each folded node. So may one that tests the text
of an element with children by a pattern, or changes it first, and a wildcard over many fields that few rows have. Export, and a query that treats attributes or texts as nodes, read the **expanded** view, with a row for every node.
A query that needs only a tile's roots and their fields, such as `/json/_[score > 5]` on records that have subtrees, reads a view of **only the roots**.

A tile of nested records also lists its [paths](../docs/internals/storage-format.md#paths), and most queries read only those.

## Which sections are left out

| Section | Holds | Left out if |
|---|---|---|
| parentheses | 2 bits a row, in preorder | every row is a root |
| roots | the set of rows without a parent in the tile. Its bytes may serve as the first of the sets too | every row is a root |
| codes | each row's label, as planes | all rows have one label |
| escapes | the rest of the code, for rows whose label isn't among the most frequent | rows have at most 32 labels |
| runs | the gaps between parentheses that hold folded nodes, the number of each one's run of members, and the distinct runs | nothing is folded |
| sets | the rows that have each column's values, each lane's fields, each JSON type within a lane, and any folded child. Equal sets are stored once | |
| pages | the labels of rare names, in up to 32 pages by hash. The others are in the header | there are at most 96 names, none over 64 bytes |
| attribute order | each attribute's row and label | attributes are in the order of their columns, and none is pooled |
| namespaces | the declarations, for export | there are none |
| each column's | its numbers, text and filters | |

The header may end with an **appendix** (`TileAppendix`). Everything in it can be worked out from the sections, so a tile without one gives the same answers.

| In the appendix | Holds | Left out if |
|---|---|---|
| links | the numbers of two more sets: the rows that have a child, and those that have a next sibling | every row is a root, or they might add more than a fifth to the tile |
| [paths](../docs/internals/storage-format.md#paths) | where their table and their sets lie, and a hash of each column's path | the tile has none |
| sums, for up to 16 columns | of the first limb: the ranges of its sums over ancestors and over descendants, its sum above the hole, and its total | the numbers seem to lie at one depth, are timestamps, or are on fewer than one row in 16 |

## Which tiles have paths

No value is stored twice, and the rows, lanes and runs stay, for document order. But where paths with values share a name, each that has one for every 1,024 of the tile's unfolded rows gets its own labels and columns,
up to 96 paths a tile and 31 a name. So `created_at` and `user/created_at` have their own ranges, filters and dictionaries.
So do the values of up to 12 frequent keys in a list of pairs, such as `<tag k="source" v="gps"/>` or `[{"name": …, "value": …}]`. `PairSplitter` has the names that mark such a list.

A tile has at most 64 paths, and one more for every 64 unfolded rows, up to 1,024. Past that, up to 6 paths whose children have many names are **closed**: what lies below them has no paths. A tile has no table if:

- it has a hole, pooled attributes or more than 32 levels;
- three quarters of its rows are roots, since lanes serve those as well;
- more than a sixteenth of its elements lie where names recur, as replies to replies do;
- either of the last two holds for its first 4,096 unfolded rows;
- it still has too many paths, or their masks would take over 2 MiB;
- `eval` wrote it.

## Which form strings take

A column's strings are one **list** (`tree/text`): those of its values, or a sorted **dictionary** with each value's code as planes. It gets a
dictionary when its values are at most 256 bytes long and each occurs twice on average. If more than a quarter of the values are numbers in a usual
spelling, those are left out of the list. A list is made of parts, each read and checked by itself, in one of these forms:

| Strings | Form | Layout | A test reads |
|---|---|---|---|
| 64 or more of up to 128 bytes that follow a pattern: ids, hashes, user names | **grid** | for each position, the bytes that occur there, sorted, and each string's code as planes. A UUID takes 15.3 bytes | for `=`, `<` or `starts-with`, positions until it is decided. `contains` tries its word at each position, on the planes |
| prose, from 16 KiB | **sliced** | blocks of about 2.4 KB, as planes of an **alphabet**: four to six bits for each common byte, and a list of the others | the blocks that its indexes leave in doubt, which it searches without decoding |
| prose that repeats itself, if this is about as small as packing | **coded** | each term as one to three bytes that number it in the vocabulary, packed if need be | the strings that the word index leaves in doubt |
| other strings that are few, or two samples show that they repeat themselves | **packed** | blocks of 64 KiB with LZ4. If they average 8 KiB or more, of 1 MiB with zstd, whose window finds one revision of a page in the next | every block that has a row still in question |

| Index | Of | Size | Serves |
|---|---|---|---|
| bounds, in the synopsis | every list | the first 16 bytes of the least and the greatest string | skipping a tile for `=`, `<` and `starts-with` |
| Bloom filter | 16 or more strings that average up to 64 bytes | a byte a string | skipping a tile for `=`, by one read of 64 bytes |
| gram filter | sliced lists, for the terms that no word index has | 256 bytes a block: for each hash of four bytes without a space, in either case, the blocks that have it | `contains`, `ends-with`, `=`, `starts-with`, and the words that a pattern of `matches` requires, also after `lower-case` |
| [word index](../docs/internals/storage-format.md#the-word-index) | sliced or coded lists from 32 KiB, whose strings average 64 bytes or more | so that the list grows by about 12% at most | the same |
| lengths in code points | sliced, coded or packed lists of several blocks | planes | `string-length` |

`eval` writes only packed lists and no filters, because a new process runs the other code slowly at first.
The journal has the measurements, for [keys](strings-as-planes.md) for [text search](searching-text.md) and for [the word index](the-word-index.md).

## Which form numbers take

A column's header (`ColumnHeader`) is part of the synopsis. It has the count and range of the numbers, and says whether any
value is blank or other text. The numbers themselves are a sum of **limbs**: integers over a power of ten, as planes, each read and checked by itself.

| Values in the tile | Stored as |
|---|---|
| numbers within a range of 32 bits at one scale | one limb |
| longer ones, such as ids and doubles printed in full | a limb of the first six or seven digits, then limbs of nine |
| up to one in 64 that are much larger, or the decimals that at most one in 8 has | limbs of their own, which list the values that have them |
| integers of more than 32 bits that aren't in order | also a Bloom filter of a byte a value. A look-up reads one block of 64 bytes |
| dates or timestamps, all of one form and zone | one limb, and the form in the header |
| ISO timestamps in several zones, or with several counts of decimals | one limb of instants, a list of up to 512 forms, and each value's form as planes. One value that is no such timestamp makes the tile's column text |
| numbers that need more than 40 limbs, or two million limbs times values | text, which queries parse |

A number in a usual **spelling** has no text: `1.50`, `1.5e-07` and `1.5E7`, but not `007`, `+1` or `-0.0`. The header has the spelling, or planes choose
each value's from a list. A column of numbers and other values may have a dictionary of both as well.

### What spells a number

`Numeral` decides, at ingest and in queries: optional XML whitespace, an optional sign, digits with an optional point,
an optional exponent, optional whitespace. `INF` and `NaN` are not numbers. Every value reads back exactly as written,
`007` and `1.50` included.
