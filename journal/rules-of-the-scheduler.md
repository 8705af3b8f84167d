# The rules of the scheduler

[The manual](../docs/internals/scheduling.md) says what the scheduler does. These are its exact rules and thresholds, as of 0.6.0. The reasons are under [overload](overload.md), [hedging](hedging.md) and [late workers](late-workers.md).

## The order of tasks

A worker runs `worker.threads` tasks at once, the oldest query's first, so that all workers agree on the order.
A pass with next to nothing left goes first, and then those that need under 30 ms of the worker. Next comes one that most other workers have ended, or any has in an eighth of the time, as its coordinator tells those that are late. A query that needs over 0.3 s in all its passes, or searches text, lets later short ones pass.
A task of over 4 ms pauses for those between two tiles.
While a task waits for the disk, one of a query whose data is in memory runs in its place. While one waits for other workers' rows, the next starts.
Tasks that overlap in this way share the thread's time in `taskMillis`.

## Overload

At most 8,192 connections are open. Further ones wait to be accepted, and any that has had no request for 5 s is then closed.

Of requests and bytes, nobody gets over three times what he leaves free. So a small request finds room beside any number of large ones.

A burst may fill the whole line. Once three users have a query that has run for a second, a quiet user goes first on the workers.
It is overload once 16 have, while four more queries come each second; once 32 users are without a place; or once there is a line and for two seconds over twice as many queries come as end. Until that is over:

- The places and the line each hold as many as end in 0.1 s, and at least 8 and 2. Queries past that get 429, even after a 202.
- Queries of 10 ms of tasks or more get only as many of those places as keep the workers busy: four calls in five should leave another waiting when they end. If none ends, they gain a place every 2 s. They always leave a quarter of the places to cheaper ones.
- A query also counts as costly once it has run for a second, or if its text is new and such a one runs on its document. So do all but the first on a document that has had no answer yet. At most six of these pass as quiet at a time.
- A query gets 429 if it isn't pinned 2 s before the end of its request's `wait`, or of 5 s if that is longer.
- If 16 users or more have queries running, and the costly ones would take over 2 s to end, the newest get 429 too. One that has run for 30 s goes on.
- Quiet users pass the line, to twice as many places of their own, and go first on the workers. They are those who ask for the least work, up to a quarter of what gets done, and any who ask for under a quarter of the median user's. Refused requests count, so retrying at once makes a user less quiet. A new user's first query is read even if the line is full, to learn what his cost.
- Of the others, the one who has had the least task time in the last half minute goes first. His query's own counts too, as predicted from recent ones with its text or on its document.
- A query that fails counts as having asked for its predicted time, and never lowers the prediction. The queries of an export, `--into` and `nest` count like any other.

Each coordinator judges by what it has seen itself. [The journal](overload.md) has the measurements.

## Choosing a copy

Each chunk has a preferred copy, so that a worker's page cache needs to hold the [columns in use](../docs/internals/reading.md) of only about a third of what
it stores. A task leaves that copy only to spare a worker that would finish late, judged by the
chunks' costs, the workers' threads and their measured speeds, and then goes where it has lately run if it can. A worker that has ended its share takes
over the last tasks of those that lag (`relievedTasks`). If a pass's tasks give groups of 16 KiB or more each, that begins only 40 ms late.

A small pass is kept to few workers. Where 64 or more hold its chunks, with under about 10 MB of source a thread, it goes to a cover of the chunks: a half or a third of them, and the same ones each time.

A worker that broke a call or fell silent gets no tasks until it answers a ping. One that is still
[warming up](../docs/reference/configuration.md#warm-up) gets none either, and then its full share over about ten seconds. Either is
used if no other copy will do.

## Late and failed workers

A worker reports to each coordinator that waits for it every 20 ms. That grows to 60 ms in a pass on 300 workers, and further if the coordinator has over 60 calls open for each core (500 at most). So a query notices a dead or paused
worker by itself, and tells it from one that is busy.

| What the coordinator sees | What it does with the unfinished tasks |
|---|---|
| the connection breaks, or a task fails on a bad copy | sends them to other copies at once (`retriedTasks`) |
| a call is still open well after three quarters of the others have ended | idle workers run them as well (`relievedTasks`, or `hedgedTasks` if it never returns any) |
| silence for about 100 ms | sends them to other copies as well (`hedgedTasks`). A call that has been open for over a second on a busy worker bears a quarter of that time, up to 0.8 s |
| most workers wait for their disks | nothing, until a call has taken twice the median one's time or a task has stood for a second |
| tasks that run much slower than on other workers | hedges those that another copy would end sooner; after a second, not to one that is behind with other queries |
| every copy has failed, but a worker whose connection broke answers a ping within 3 s, and has not restarted | sends them again, up to 20 times in a row without a result. A task with which two workers died in turn stays guarded |
| every copy has failed, but the chunk has been moved meanwhile | sends them to the new holders |
| a call, a part or a ping is late, but other requests or results still cross that worker's link | waits, and hedges as above. The worker is not given up |
| every copy has failed, or been silent for 5 s | fails with the retryable `CHUNK_UNAVAILABLE`, naming each copy's cause, or `WORKER_OUT_OF_MEMORY` if that was the cause on all |

The first result fills a task's slot and later ones are dropped. Tasks that are sent twice for slowness have a
budget, about a third of all tasks, so that overload doesn't feed itself. A coordinator waits longer before it hedges when many workers are silent at once, when
it has hundreds of calls open, or when that worker or most others have lately paused and come back.

## Background work

While queries fill half of a worker's threads, the worker holds back its ingest, its copying of files and the tasks that build projections. Those tasks
have threads of their own, count toward no user's share, and go to another copy only if their worker fails or is silent for 2.5 s. Flow control
passes the wait on to the uploader. A coordinator does the same with the uploads that pass through it, while it answers a query.
Under a load that doesn't let up, they get a tenth of the time.

A build is what ends the long queries, so until 5 s after a worker's last task of one, background work is owed half of the time. It still waits for every query, until it has waited 4 s longer than it has run.
It then gets every other 25 ms, with the niceness of queries, or a tenth of the time beside queries that need under 0.3 s of the worker.

## Crashes

If a worker runs out of heap all the same, only that task fails. If its JVM crashes, the worker names the calls that were
running as it dies, and the other copies run their tasks in a process of their own. If that ends too, the query fails with
`TASK_ENDS_ITS_PROCESS`, which is a bug to report. A worker can't say so if it is killed, or if the crash meets a collection.
Then a task is guarded once two workers have died with it in turn, so it can cost a second worker. One that has only lost its connection doesn't count. If two fall silent with it in turn,
the last copy waits up to 3 s to see whether they die.
