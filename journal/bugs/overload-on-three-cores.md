# overload: on three cores, requests got no reply (narrowed, open)

**Found by** `spinecut check overload`, once it again wanted every reply within 8 s.

**How it showed.** Ten cold JVMs and the crowd's client shared the cores. On five the check passed, though a refusal took up to 4.8 s and a 202 up to 7.7 s. On three, five requests got no reply, and one phase had no answer within a second.
No query failed for a worker's silence, and only the killed worker was called dead.

| Cause | Fix | Test |
|---|---|---|
| Only the wait for the catalog had a deadline. Planning took seconds on cold code, and the pin then got 2 s more. A query that had lost its place was still planned to the end, and pinned | Under overload, a query gets 429 once its pin could pass the deadline, even while it is planned | `LateQueryTest`, `PlanningTest` |
| Costly queries held all eight places for a minute, and those that took no tasks waited 9 s behind them | Costly ones leave a quarter of the places | `AdmissionTest.aQuietUserWhoBeginsWithARushIsNotRefusedWithIt`, which had been expected to fail |
| Cheap queries end first, and an evicted one teaches only a part of its cost. So costly ones were predicted to be cheap | A query counts as costly after a second, and so do new texts beside it, or beside the first on a document. Only six such pass as quiet | the same |
| Overload began with the fewest places and kept its backlog, both for up to a second | It evicts at once, and places grow within the second | the same |
| Hedges for silence have no budget. Each collection of a starved worker sent its whole line to the others, and long queries had nearly all their tasks sent twice | A call that has long been open on a busy worker bears a quarter of that time in silence, up to 0.8 s | `SchedulerTest.shortPausesOfWorkersWithALongLineDoNotSendItElsewhere`: 39,095 of 51,200 tasks were hedged, and now none |

In the simulated rush, the quiet user was refused 18 times of 20 with the quarter of the places and the early eviction. Doubting new texts made that 1.
With the places' growth, 7 of 12 seeds still had a refusal, since doubted queries filled the quiet places. With the bound of six, none of 40 has.

One run each, on three cores of a host whose other cores were busy:

| Build | No reply | Slowest reply | The quiet user's two waits | Hedged ÷ tasks | Verdict |
|---|---|---|---|---|---|
| before | 5 | 10.2 s | 9 and 17 s | 0.22 | fails |
| with the first four fixes | 0 | 6.0 s | 16 and 9 s | 0.22 | passes |
| with all | 0 | 6.4 s | 3 and 3 s | 0.10 | passes |

Both passes had just one answer within a second in the first phase, so the check may still fail there. On five cores it passed with three such answers, and the slowest reply took 4.5 s.

**Cost.** Under overload, a text that takes seconds to plan needs a longer `wait`. A worker that pauses under a long line costs its queries up to 0.8 s, where it was 0.1 s.

**Open.** The first refusals of a rush still take seconds on a starved host, and about twenty were `CATALOG_UNAVAILABLE` and not 429. With a crowd of cheap queries, a quiet user still waits behind those that run.

**Seen beside it.** The killed worker was called dead once more for a second, just after its restart, by a coordinator whose last ping had failed. That was left.
