# operator4/01: `drain --wait` believed a coordinator that was cut off from the catalog

**Found by** a model testing the operator's tools.

**How it showed.** A worker was drained, put back to work and drained again while one coordinator was cut off. The command printed `drained` with half of the worker's bytes still to be moved. By reading, it would also end with "has left" if that coordinator had never heard of the worker.

**Cause.** Status is served without the catalog, and worked `drained` out from a view of any age. The census of drafts and results had the same fault: it knew that a disk had been draining, but not under which order.

**Fix.** Before a coordinator says `drained`, it reads through the log and refreshes its view. It does the same whenever its view is over 0.6 s old. If that takes over 2 s, or there is no leader, the reply has `inTouch: false`, no `drained`, and a risk. The census records the order of each drain. `drain --wait` skips replies that are out of touch.
An age limit alone was considered. It would have left a window, and made the state flicker under load.

**The same mistake elsewhere.** `forget` trusted the last census, which could be from before the drain: sent straight after `drain`, it removed a worker that held the third copy of a result. It now takes a census unless the drain is known to have ended. `status` could say "no data is at risk" from an old view if the voters answered. `up` waits for a leader and for pings, which are live.

**Cost.** While a drained worker is listed, a status or a scrape adds a log entry, at most 20 a second for each coordinator. Without a leader, a drained worker shows as `draining` or `down`. A repeated `drain` shows `draining` for about half a second. `forget` may wait 10 s for a paused worker.

**Tests.** `ClusterDrainTest`, `CensusTest.aSurveyFromAnEarlierDrainSaysNothingAboutThisOne`, and the command's `DrainTest`. Each was seen to fail with its part undone: `drained` while out of touch, `forget` on the last census, a census without the drain's order, and `drain --wait` on any reply.
