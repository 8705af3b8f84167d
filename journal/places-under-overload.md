# How many queries run under overload

**The problem.** [Admission](overload.md) let a quiet user pass, and he still waited 5 to 16 times as long as when idle. The aim is 3.

## What his wait depends on

The crowd of `bench overload`, on four workers and five coordinators that share 12 cores of a quiet host. The load has four others, and the document 300 MB.
Settings were changed in the running nodes, for 12 s each, and the first 3 s are left out. He waits 6 to 7 ms when idle. Two figures are two runs, and the nodes were warming throughout.

| Least places, and the seconds that they and the line hold | Task threads | Answers a second | His median, ms | Of that, in supersteps |
|---|---|---|---|---|
| 8, 0.1, 0.5: as it was | | 219, 231 | 92, 46 | 58, 22 |
| 4, 0.05, 0.1 | | 228 | 44 | 17 |
| 2, 0.03, 0.1 | | 239, 248 | 21, 22 | 8, 9 |
| 1, 0.01, 0.1 | | 212 | 17 | 4 |
| as it was | `SCHED_BATCH`, slices of 20 ms | 211 | 62 | 43 |
| as it was | niceness 10 | 207 | 38 | 27 |
| 2, 0.03, 0.1 | `SCHED_BATCH` | 231 | 21 | 9 |
| 2, 0.03, 0.1 | niceness 4, 10 | 236, 234 | 16, 17 | 7, 8 |
| 2, 0.03, 0.1 | `SCHED_IDLE` | 205 | 14 | 7 |

So the places matter most. Niceness adds a few ms, and in a later trial none (20 against 20). It can't be undone without privileges, so tasks would yield to an ingest in every busy hour. Rejected.

## No fixed number

Two places fit this host. With one coordinator, or a slow network, they would leave the workers idle, and two long queries would shut out all others.
Workers already say with each batch whether other calls wait. `CostlyPlaces` removes a place while calls mostly end so, and adds one otherwise. It never exceeds the old limit, and acts only under overload, so an ordinary hour or burst never meets it.

| Share of calls aimed at | Answers a second | His median, ms |
|---|---|---|
| none: the old places, with the short line | 155 | 90 |
| 0.85 | 158 | 29 |
| 0.7 | 174, 165, 183, 187 | 24, 30, 19, 20 |
| 0.5 | 157, 155 | 22, 26 |

The short line by itself does nothing for him. It brought the p99 of refusals to about 0.1 s, once overload had begun.

**A wrong guess:** that it could step both ways on four queries' evidence. On shared cores that looked fine, since an idle worker's core goes to another. In `AdmissionTest`'s simulated worker it gave only 75 and 88% of the peak.
Removing a place now takes 15 queries and adding one two, at a share of 0.8. That gives over 90%.

## Why a quiet user was refused with the crowd

A request that is refused before it is read was charged at the usual cost, and that charge was the evidence for his next. A newcomer who was refused once thus looked like the crowd for good. So did a document that no query had yet run on.
Now unread refusals are only counted, and priced by the queries of his that are read. His first is read even if the line is full, and one on an unknown document is taken to be cheap until it has run. These were not timed apart.

## What "starved" was

On four cores, the same cluster's peak rose from 12 answers a second to 24, 56 and 103 over five minutes of load. So the earlier "63% of the peak just after" probably compared colder code with warmer. The benchmark now has a minute of light load first.

In load/02, on six cores and nodes that have just started, the coordinators' compilers took 76 of 300 core-seconds, their virtual threads 52, Raft 42, the sockets' threads 31 and gRPC 24. Refusals are within those 31, so cheaper ones could gain a tenth at most. We left them.

## Figures

`bench overload --size 300MB --seconds 15`, with the nodes on eight cores and the load on two others. It is **one** run of each build, side by side on a quiet host, before the rule of the median below.

| | Aim | Before | Now | `--cheap 85`, before | Now |
|---|---|---|---|---|---|
| answers a second, and as a share of the peak | 90% | 96, 102% | 95, 104% | 627, 131% | 700, 164% |
| a refusal, at the median and at p99, in ms | at once | 1.3, 1,197 | 1.2, **961** | 5.5, 1,575 | 3.8, **542** |
| the quiet user: idle, median, p90, in ms | median within 3 times | 20, 43, 374 | 8, **26**, 113 | 7, 257, 1,751 | 8, **230**, 454 |
| back to normal | 10 s | 1 s | 0.5 s | 1 s | 0.5 s |

Every request had a reply. Shares pass 100% partly because cheap queries are preferred. The idle wait of 20 ms was 7 a minute later.

The crowd of load/02, on six cores that it shared with nodes that had just started, got every reply from both builds. The quiet user's median was 3.8 s before and 2.2 s now in the first ten seconds, and at most 0.2 s in the last twenty.
He was refused 71 and 88 times, so the new pricing did nothing for him there. With reuse off, the script didn't end in 170 s on either.

## When nothing ends

`check overload` failed on four cores that other test clusters shared, with the host's load over 200. One query ended in the first 45 s, so a quarter of what gets done was nothing, and the quiet user was refused 20 times in a row.
Now he is also quiet if he asks for under a quarter of what the median user does.

**The check failed again with that,** as starved: five of his six requests had no reply, the catalog was unavailable for a while, and the crowd once went 5 s without an answer. The build from before all these changes failed there too, but in only one of its two phases.
These are single runs under unequal load, so they don't show that the changes are harmless. A third run, with the load near 100, failed in one phase. None was on quiet cores.

## Left

- **A crowd of cheap queries.** Its places and the quiet ones together hold 0.3 s of work, and much of that crowd is quiet by task time. Adapting those places to a cheap query's wait, as `CostlyPlaces` does to the workers, has not been measured.
- **A starved coordinator.** A query that fails before its tasks run teaches admission that it is cheap, and so does a refusal on an unknown document. That is probably why the quiet places were all taken in the second failed check. And a request's `wait` doesn't bound its wait for the catalog.
- **A quiet user who begins with a rush.** In a simulation of load/02's crowd he is refused for 1 s if costly queries take 50 ms, and for 8 s if they take 1 s. They fill every place before any has ended, so nothing has a price, and by his count he is the median user.
  Working out who is quiet ten times a second did not help: in seven settings his refusals went from 108 to 133, and in one the work done fell by 40%. [That was fixed later](bugs/overload-on-three-cores.md).
- None of this has run on separate machines, or under TLS.
