# One answer for each ID, without an owner

**The problem.** A coordinator may die or pause at any point of a query. The ID must still get at most one answer, from one version, and a client
must not wait for anyone to be declared dead. The verdicts here are reasoned, and none of the rejected options was built.

## Who runs a query

| Option | Verdict |
|---|---|
| One coordinator owns it, under a lease | Another can take over only when the lease ends. A short lease is lost in a pause of the collector, and a long one is the wait that we must avoid |
| Record each superstep, and resume from the last | A round of consensus for each superstep of every query, to save part of a rare second run |
| **Pin the ID, let anyone run it, and keep the first answer recorded** | Chosen. Adopting a query is only running it, so there is no separate path to get wrong |

The price is a second run after a false alarm. Clients therefore [stay with one coordinator](client-failover.md) while it shows any sign of life.
A retryable failure is never recorded, since it says nothing about the query.

Later pages aren't recorded either. They are a function of the pinned text and version, and recording them would put whole tables in the log.

## Not waiting for the pin

A pin takes [6 to 9 ms](catalog.md#latency) at the median, and the workers need only the version. So they start on the version that this
coordinator saw last, and their work is used only if the pin names the same upload. A guess costs nothing but work when it is wrong, which was
about once for each coordinator after an ingest, until coordinators [followed new versions](a-shorter-path.md#new-versions) in the background. A query that has to wait for a place doesn't guess. A short query now also [sends its answer with the pin](the-floor.md).

## Who goes first

One line in order of arrival lets one user's batch hold every place. A fixed quota for each user leaves places empty when few are at work. So a free place
goes to the user with the fewest running, one user holds at most three quarters, and a full line refuses the user with the most waiting.
Each coordinator decides alone: fairness across them would need a write for each query.

On the workers, calls were first ranked by their estimated work. Workers disagreed about the order, and equal queries all finished late. They now go by each query's start.

## What overload taught

A running query renews its hold on the version with a catalog write. Under a backlog, those renewals, the batches of waiting calls and clients' probes took more CPU than the tasks.
Renewals are now paced on each coordinator. The cost is that a cancellation sent to another coordinator can take 15 s to arrive.

## A final error that the ledger didn't hold

The fault check saw one ID get an answer from two coordinators, and `NO_SUCH_VERSION` from a third. All attempts at an ID share one hold on its version. After `rm`, the first
answer to be recorded releases that hold, the placement goes in the same entry, and an attempt that looks for it next fails. Only answers went through the ledger; failures were shown as they were.

A hold for each attempt would have closed this one way, and kept a dead coordinator's files for a minute. But a pause can outlast any lease. So `Recorder` sends every final end through the ledger, at the cost of one
entry on paths that are rare. `QueryServiceTest` has a case for each, and nine of them failed before.

| An attempt ends with | Was shown as | Now |
|---|---|---|
| its files gone, since the ID was answered or cancelled elsewhere | `NO_SUCH_VERSION` | that answer, or the cancellation |
| its files gone, since the version was removed during a long pause | the same, and `QUERY_EXPIRED` on the next try | `QUERY_EXPIRED`, recorded |
| its files gone, since they were converted; also for a later page | the same, for a version that exists | a retryable error |
| a refusal from outside the engine, or of a text that another release had accepted | that refusal, whatever the ledger held | recorded first, so the first record wins |
| a bug | 500, even if it was collected after another's answer | the ledger's outcome if there is one. A bug is still never recorded |
| the deletion of the rows that it was storing | `QUERY_CANCELLED`, for an answered ID | retryable, as on the other coordinators |

A refusal of a *new* ID, for its text or for a missing document, still uses up nothing.

## How long a lost query holds its version

A later run had a coordinator wiped just after it pinned two IDs. Their client came back after 112 s. The hold had lapsed after 60, `rm` had taken the version, and the reply was a final `QUERY_EXPIRED`, for what was only a fault.

| Option | Verdict (reasoned) |
|---|---|
| Excuse it in the promise and the checker | a fault within the budget would still end a query |
| Pin the ID to a newer version | a 202 may have shown the first, and an ID has one version |
| Have another coordinator finish orphans when their hold ends | needs no client, but runs queries that nobody wants, those past their deadline too, and needs a bound of its own |
| **Hold for ten minutes after the last attempt** | chosen. An answer or a cancel still frees at once, so only an abandoned query keeps a removed version's files that long |

Any lease has the same end, and the promise now states this one. Later pages and exports keep their minute, since nothing releases those holds early.
