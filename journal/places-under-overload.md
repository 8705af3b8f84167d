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
