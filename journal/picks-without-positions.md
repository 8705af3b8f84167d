# Picks without positions

Figures are ms of one thread's CPU for each GB of source, for a whole query in one warm process, on 200 MB documents of `bench analysts` sets 2 to 4. The host was a 32-vCPU EPYC VM at a load of 90 to 120.
Three builds ran in turn, three times each, and a cell is the range of each run's best of 14. All gave the same answers. **These queries were profiled, and most were written to find slow paths.** There is no figure from a cluster.

## The problem

A *pick* carries a node's string to another row, as `$r/publisher/login` or `../../license` does. It knew its node by position. A scan moved positions, and each row then searched for the node at its own.
Shortcuts avoided that for members that pair off with their records, but on records that nest they often didn't apply. Positions of fields and the searches were then 30 to 45% of the time.
And a name that was a field on some rows and a row on others, as it is wherever a tile's cut falls inside a record, unfolded the tile.

## The options

| Option | Verdict |
|---|---|
| Paths as columns for records that nest | Not built. It needs a new stored form, and tiles with a hole |
| One array of each row's parent | Not built. It is a pass over all rows, which was about 19 ms a GB in `registry`, though a step often concerns one row in eight |
| More shortcuts | Not built. There were four, each of which every reader of picks had to know |
| **Picks are columns that follow a mask lazily** | Chosen. A `Transfer` knows one step. A reader gives it the rows that it wants, and gets a packed column back |

Codes move as numbers do, so a parent's string is decoded once for all of its children, with or without a dictionary. A node from beyond the tile is a constant column, chosen by a mask.
Two flags say when the order of rows gives that of the nodes. Positions are compared only where two nodes compete and neither flag helps. Two columns of strings are compared after each is decoded in bulk (`CopiedTexts`).

## What it gained

The last column has all that is below, and some other work of the same hour on keys and on strings.

| Query | c9469320 | Picks alone | All |
|---|---|---|---|
| `registry/size-by-license` | 715 to 819 | 100 to 111 | 117 to 153 |
| `registry/risky-handovers` | 417 to 518 | 192 to 260 | 205 to 270 |
| `traces/failing-services` | 81 to 90 | 50 to 58 | 56 to 62 |
| `mailing-lists/replies-to-oneself` | 143 to 166 | 100 to 105 | 91 to 121 |
| groups by `publisher/login` | 163 to 191 | 55 to 80 | 56 to 78 |
| groups by `license`, with a mean | 397 to 619 | 41 to 54 | 43 to 58 |
| dependencies by `../../license` | 624 to 787 | 82 to 104 | 98 to 120 |
| `resource/service != ../../resource/service` | 517 to 641 | 237 to 265 | 252 to 310 |
| `tracklist/track/title = title` | 301 to 360 | 156 to 226 | 122 to 169 |

## Smaller changes

Each of these queries was left as it was by the picks, so its gain is that of the one change.

| Change | Query | Before | After |
|---|---|---|---|
| A listed node is read from its own row. It used to expand its tile | `/json/_[…]/id`, 224 rows | 267 to 291 | 38 to 48 |
| A Bloom filter from 16 strings on, and not 256, with fields' positions computed lazily. Stored size is at most 1.001 times | `(.//name)[1] = 'x'`, absent | 170 to 184 | 9 to 12 |
| The check on timestamps in mixed zones reads one value of each form | `a/created_at > created_at` | 133 to 189 | 20 to 26 |
| A hole beside a field unfolds a tile only if it holds a node of that name | `license != ../../license` | 526 to 1,226 in other runs | 162 to 287 |
| A window over ancestors crosses pieces only if its values lie on a spine | `title = tracklist/track[1]/title` | 2 passes | 1 |

Three shortcuts for empty or paired-off scans (`NearestAncestor`, `WindowScan`, `NarrowScan`) were timed together, once: 755 to 644 on `ancestor::_[1]/publisher/login = publisher/login`. That is within the noise.

**Against the release,** on 127 such queries, one run each: the geometric mean is 0.43 and the sum 0.30. Ten of them were written to leave [paths](paths-as-columns.md) on a name with several columns, and take at most 1.06 times as long, where the worst was 4.3.
That is since a name's strings, codes and times now come from just the columns that have the rows in question. Still over 1.2 are `//*[login = 'x']` (3 to 5), a window under `//*` (8 to 10), the absent value (2 to 6),
the timestamps' check (10 to 22), and the lengths of [all keys' values](columns-by-key.md) (23 to 30).

## What went wrong

- The first bulk copy of strings copied nothing. Comparing answers between builds caught it before it landed.
- In two runs the vector kernels allocated up to 900 MB a GB, and queries took up to four times as long. We took it for failed inlining, but five runs with the compiler's log showed no such case. The cores were overloaded both times, so the optimizing compiler may just have been behind. The cause is not known.

## What is left

| Form | ms a GB | Why |
|---|---|---|
| `following-sibling::x[1]` | 170 to 280 | It compares positions, which number every folded node. The candidates' own order would do, but not between two frames of a tile |
| `(.//Year)[1]` among several paths, `*[1]`, siblings of another name | 140 to 300 | Nothing stores the order among paths |
| `dist/*` in records that nest | 400 to 500 | Every lane counts as read, so the tile is unfolded |
| `a = ../../a` on a deep document | 2 or 3 passes | Each `..` is a scan. The plan also provides for repeated members, which a census of names that never repeat would spare |
