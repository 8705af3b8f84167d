# cluster11's lead, and the known issue "appends": steady appends kept compaction from ending

**Found by** a model testing the cluster, once. It repeated on 100 MB of text that doesn't compress, under `keep 1`, with an append every 10 to 25 s on three starved cores.

**How it showed.** Compactions failed with "no copy of chunk-0-… can be read", none ended in 200 s, and the files of a version of 86 MB grew from 125 MB to 137 MB.

**No file in use was deleted.** The missing chunk was in no version: it was the compaction's own. An append had come first, retention had removed the version, and so its unfinished files were collected. All 185 queries beside it were answered.

| Cause | Fix |
|---|---|
| A compaction that began in a pause was overtaken by the next append. That counted as a failure, so the passes rested | It is no failure, and a turn among the appends follows at once |
| A turn that outlasted its 10 s was tried again at the same size | The next plan has about half of what was made in time, and grows again when there is time to spare |
| The rest after such a turn counted 120 passes that found a newer version, which with slow appends is far more than ten minutes | It goes by the clock, and comes only if no smaller plan would fit |
| A turn was skipped if the version that its pass began with had gone | The latest is judged |
| A bounded plan took chunks in document order, though a segment frees nothing until all of it is left | It begins with the emptiest segment |
| Turns came every sixth pass, however much waste there was | They come in each pass while waste takes more space than the version |

The last was found by the test: with smaller plans alone, an append in each pass kept the first segment in use for all of its 100 passes. Hurrying from a third of waste on would slow a large document's appends for days.

**Two faults of the first fix.** On the real cluster each pause still began with the whole plan, in vain, so only four turns of four chunks came in 200 s. Now such a pause begins with a turn.
The test of that showed hurried turns following each other on an idle version, until it had used up its compactions. A version now gets one turn at most.

More turns would also have left more gaps on documents that then go idle, so the coordinator that took the turn closes the rest. That test showed that a plan for gaps alone had never been bounded.

**A version that 0.4.0 compacted** had a placement without the mark `appended`. The catalog now sets it when it rises to format 6, on each compaction that shares a segment.

**The first case again.** Five turns ended in 200 s, of four chunks each, and all 191 queries were answered. But the files still grew, to 168 MB, since the first segment goes only once all of it is left.
That run ended before waste reached the size of the version, so only the simulation has shown the growth to stop.

**Cost.** Appends wait for turns more often while there is such waste. Plans in a turn may be smaller than they need be for a few turns after a fault.

**Tests.** `BusyDocumentTest`. Without the fix, its busiest document took 5.3 times its size, and with it 2.1 times. No test shows the order of segments by itself.
`SharedFilesTest.soIsOneThatTheLastReleaseCompacted` was expected to fail. It sent 0.4.0's command to a catalog of format 6, and now sends it to one of format 5, which then rises.
