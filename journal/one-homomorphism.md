# One interface for every scan

**The problem.** Downward accumulations, upward ones, sibling scans, string values and users' folds each
seemed to need an interface and a skeleton solver of their own. Pieces are also far too large to evaluate
a column at a time: a 100 MB chunk has 7 million rows, so one column of longs is 56 MB, on a 256 MB heap.

**Options.**

| Option | Why not |
|---|---|
| An interface for each direction, as first designed | four solvers, each needed on workers and coordinators |
| Stream a piece in blocks, carrying a stack | a stack as deep as the piece; upward scans need a reverse sweep, so a query that mixes directions must keep whole columns |
| A forest algebra: `beside`, `nest`, `empty`, `hole` | chosen |

These were weighed on paper, not built.

**What we chose.** A boundary is just two summaries: the document with a hole where the part is, and the
forest in the part's hole. Both come from `beside` and `nest` alone, so one solver of forty lines serves
every scan. And since pieces are cut again into [tiles](tiles.md), the same solver runs inside a worker, and
kernels see whole small arrays.

All eight axes turned out to share one summary, of two totals and where the hole is. `following` and
`preceding` are three scans in a row. A first or last node is a minimum or maximum of positions, with its
values looked up afterwards, so it has no kernel of its own; neither do numbers too wide for a long, which
are summed limb by limb and compared by rank.

**Errors.** An error raised inside a kernel would depend on which task failed first. Operators are
therefore total, and each possible error is a reduction to the first row of a mask. That costs passes: a
JSON fold takes 8 supersteps where its value alone needs 6, most of them nearly empty.

**What went wrong.**

- A string value's summary asked whether row 0 lay under a wanted element. That held until a change stopped
  setting the hole's bit in scans, and row 0 can be the hole. The differential test failed 70 of 3,000 cases
  within a minute, all as "depends on the cut".
- Listings were bounded in rows only. `//*/string(.)` on a 70,000-item chain filled a 4 GB heap. They now
  also stop at the row that crosses a size, which is the same row under every cut.
