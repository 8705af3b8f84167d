# answers4/03: a window's set beside another value ran out of memory

**Found by** a model testing answers. On 15,000 nodes, a distinct count of `(@k, ancestor::n[position() <= 3000]/@k)`, or `=` against the union of two windows, got `QUERY_OUT_OF_MEMORY` on workers of 512 MB.
A model testing the engine saw the same once a single target had 9 values.

**Cause.** The counting set of [answers3/01](answers3-01-wide-window-runs-out-of-memory.md) serves only a window that is asked directly. For any other use each row's set came from a doubling table. Its neighbouring entries
share nothing, and all were kept until the tile was done: over 100 KB a row.

**Fix.** `Spans.Nested` totals any set over a window of 4 or more positions. It keeps the totals of aligned blocks, so a value is in one block of each length. A row's set starts from the largest blocks in
its middle and grows outward by smaller ones. Neighbours share all but the last steps, and the ledger keeps only the latest result of each step. It needs no way to take a value out, so it serves
`string-join` too. The counting set stays as a shortcut.

**Not built.** A persistent set that adds and removes values as it slides. A window that jumps, as on `following`, would cost every value of every target for each row, even where the sets are small.

**Cost.** Single runs of `eval` on a busy host, on 2 million siblings, with the start and the parsing: `=` in a window of 20 went from 6.1 to 6.9 s, and in one of 64 from 6.9 to 8.3 s. A distinct count in one of 20 went from 11.3 to 8.0 s.

With a heap of 256 MB and 20,000 to 40,000 nodes, the queries above take 2.6, 7.5 and 3.1 s. Ten words a node, a window under `..` or a child step, a window of windows and a `string-join` take 2 to 10 s.
The union of two windows still merges them for each row, but doesn't keep the result.

**Left.** A step after the window keeps a set for each row. Those of one window share most of their memory, but those of a union of two wide windows don't. Sets that go backward through a window still use the doubling table. Neither was measured.

**Tests.** `ChainWorkTest.neighbouringWindowsShareTheirSets` counts allocation: 116 to 120 KB a row before, and 6 to 12 now. `SlidingWindowsTest.soDoTheirWholeSets` and `WindowsTest` compare with the evaluator.
So did one run of 1,505 random queries, with windows of up to about 570 positions on trees of 700 nodes: all were equal.
