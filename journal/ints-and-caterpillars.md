# Ints, caterpillars, and tiles that a pass can skip

**The problem.** After [scans by words](scans-by-words.md) the busy hour's queries still needed about 80% of the cores. We weighted
each cell of the matrix by how often the hour asks it. The XML caterpillar was 41% of the work, four fifths of that in Q3, Q5 and Q6.
Dense JSON was 26%, and realistic documents 22%. No line of the whole profile was over 7%.

Figures are CPU ms a GB on one thread of a shared AMD EPYC VM (family 26), at a load average of about 100, which makes them
about 1.5 times those of a quiet machine. Both builds ran in one JVM, taking turns query by query.

## Options

Those that weren't built have estimates, from counting instructions a row.

| Option | Verdict |
|---|---|
| Store JSON's scalar members as columns of their object | not built. Arrays stay rows, so we now put the gain at 2 times on dense JSON and 1.6 on realistic, or a sixth of the hour, for a new stored format and a second case in every operator |
| Keep each tile's summaries or sums between queries | not built. The hour's variants share them, so it would be a result cache |
| Bound a derived column from block sums, and skip tiles that can't matter | not built. It would decide most tiles of Q3 and Q5 on a long spine, and none of a bushy tree or a fold |
| Pair parentheses within a vector of 16 rows, for any shape | not built. About 5 instructions a row against 9, and each step's load waits for the last one's store |
| Rake the leaves off, level by level, in vectors | not built. It pays on a caterpillar and a balanced tree, and not on a random one |
| Tiles of 8,192 rows, which fit the cache better | tried: Q5 took 587 against 410, in separate runs. The scans' share didn't fall |
| Touch every page of a section before copying it | tried alone: 0.069 ns a byte against 0.080. Not worth a second way to read |
| **Hold numbers as ints where their bound allows** | built |
| **Running sums, where a forest's parents lie on one path** | built |
| **Visit fewer tiles** | built |

## What was built

**Ints.** A pass over a tile's column took 0.08 to 0.09 ns a row in ints, and 0.13 to 0.24 in longs. `Integers` picks the width from the
bound that `Narrow` already had. A sum of sums, as every JSON field makes, had a bound of rows², so a column now also knows its
*mass*, the sum of its magnitudes. The price is a second copy of each simple loop, since Java can't write one for both.

**Caterpillars.** Restricted to the rows that carry a number, every tile of a version chain, comb or caterpillar has its parents on one
path. A sum over ancestors or descendants is then a running sum, postorder turns into preorder by reversing the path, and a fold's leaves
take nothing from the stack. We had earlier turned down choosing a loop by shape as tuning to the generator. This test is exact and cheap, and
real version chains pass it. **A spine with bushy sides doesn't**, and costs what a bushy tree does.

**Fewer tiles.** A JSON field is a scan over children, and took a pass over every tile. But a piece's summary for it depends only on
the topmost tiles. The next pass visits the tiles from the bottom up, and so has each one's boundary just in time. Other work is moved out of such
a first pass if that adds no pass. A flat list gains nothing, since all of its tiles are topmost. The document's children are known from a tile's
depth, with no scan, and a check for errors that a constant rules out is now ruled out for every guess at its boundary too.

A fold also leaves out subtrees that add nothing, and the carries between a field and its object are added a vector of words at a time.

## Result

Before → after, medians of seven on 100 MB, less the time to compile the query. This was before the last three changes, which took a further 5 to 10% off Q3, Q5 and Q6 in JSON.

| | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| XML caterpillar | 83 → 83 | 97 → 84 | 267 → 164 | 98 → 85 | 444 → 205 | 375 → 308 |
| XML balanced | 141 → 114 | 110 → 85 | 256 → 238 | 95 → 97 | 397 → 335 | 368 → **425** |
| XML random | 248 → 148 | 188 → 104 | 260 → 234 | 119 → 124 | 370 → 327 | 320 → **379** |
| JSON chain | 507 → 375 | 587 → 425 | 798 → 585 | 556 → 412 | 852 → 680 | 972 → 864 |
| JSON versions | 218 → 151 | 201 → 154 | 254 → 193 | 160 → 147 | 255 → 221 | 452 → 310 |
| JSON records | 350 → 266 | 211 → 174 | 274 → 264 | 189 → 184 | 304 → 270 | 914 → 791 |

Weighted as in the busy hour, Q1 to Q6 fell from 1,697 to 1,296 CPU ms a query. Nothing stored changed. The two cells that rose were level
in a longer run of those two alone (352 → 357 and 336 → 336), so the JIT had probably not caught up.

## Wrong guesses

**We expected 2.2 times on the caterpillar, and got 1.5.** Once the scan is a running sum, unpacking the planes, copying and checking the sections and
a dozen passes over masks are each as large as it is.

**A sum over descendants took 2.5 ns a row on a caterpillar**, and 0.8 on a chain. The same loop on the same depths, alone in a
program, took 0.7 to 0.9, whatever the values, the tile's length or the loop that ran before it. We never found the cause. The running sum
avoids the loop, with its loads of what it has just stored.

**A kernel on masks that had always looked slow was allocating.** `Spans.handDown` was 15% of Q1, and we had put that down to the profiler.
The JIT had compiled it on a chain, where its loop never runs, and so hadn't inlined its helpers. Every vector that crossed them was an object from
then on. Another helper was left out when its caller passed the JIT's limit on nodes. Such helpers now live in classes named `…Vectors`, which the launcher
tells the JIT always to inline. That took the weighted mix from 1,292 to 1,229 in one pair of runs, and Q1 on a random tree from 247 to 152.
