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
