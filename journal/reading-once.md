# Reading the data once

**The problem.** In the plain algorithm every scan costs a pass to summarize and another to apply, and
each pass is a round trip to every worker, with its own chance of meeting a straggler. A path of four steps
would take five passes.

**Options**, weighed on paper:

| Option | Verdict |
|---|---|
| Make summaries lazy, so that early passes read little | kept: a summary asks a filter only about the spine or the roots. It saves work but no round trips |
| Guess the likeliest boundary, and rerun the pieces that guessed wrong | the cost would depend on the shape: on a balanced tree, whole subtrees guess wrong |
| Ship each piece's boundary-dependent nodes to the coordinator | a flat list of records has millions of them |
| Compile each query to one automaton, with the aggregate in its summary | a second compiler beside the general one |
| Evaluate every tile for every value of a few boundary bits | chosen |

**How it stays cheap.** A Boolean scan is the union of what is seen within the tile, which doesn't depend
on the bits, and a fixed mask for each bit. Operators are remembered by the bits that they depend on, so
column reads and filters run once, and only a few operations on masks run for each world. The table of
outcomes composes over tiles and over pieces by the same function. A sum over ancestors that flows into a
maximum through additions only is handled alike, as a shift. Q1 to Q4 on XML take two supersteps.

**Limits.** Three bits, since the table and the traffic double with each. A sum over ancestors whose input
depends on a bit isn't merged, as it would run once a world. A filter on text is evaluated on the rows of
*any* world, so under a selective ancestor it may read more text than two passes would; we haven't measured that.
