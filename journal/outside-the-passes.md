# What a query waits for outside its passes

## The problem

[On 30 machines](where-the-time-goes-with-cheap-builds.md), a typical query spent 26 ms in "recording and HTTP", and 9 in "parsing and combining". Three round trips should take 6.

We followed the busy hour on one host, with TLS, by `bench/timeline.py`'s method and by async-profiler. Eight nodes and the client shared four cores, so waits for a core are left out, and first runs are slower than on a coordinator of eight.

## Recording and HTTP

We suspected a hidden wait: Nagle's algorithm, a batch in Ratis, a synced audit line, or the client's polling. **There is none.** The path from the answer to the client has about 17 hand-overs and 4 to 5 ms of work, of which no step has over 1:
the follower's sync 0.3 to 1.3, the applier 0.3 to 0.6, the reply and its audit line about 1, and the client's parsing about 1.

The rest is three round trips: the client's, the coordinator's to the leader, and the leader's to its followers. The same table has a worker's round trip at 7 ms, not 2, through tunnels on cores that must first wake. Three of those and the work make 26. That is an inference: the catalog's calls were not timed there.

| Option | Verdict (reasoned) |
|---|---|
| Show the answer before it is recorded | breaks the promise of one answer for an ID |
| Invitations to the leader that last minutes | saves one round trip, but sends a burst's every query to one coordinator |
| Followers acknowledge to the coordinator as well | saves half of one, for a change to consensus |
| Advertise a longer keep-alive | Java's client drops a connection after 5 s, so about one of twelve queries at this rate pays a handshake. Streamed requests would then meet stale connections after a restart. Left |

The Python client connects anew for each request. That is left too.

## A form's first query on each coordinator

"Parsing and combining" also holds all that comes before the first pass is prepared. [Plans are kept by form](the-planner.md), but by each coordinator for itself. A first query that reads a projection is planned four times:
accepted and planned for the document, and again for the projection. Then its manifest and placement are fetched. With five coordinators and 30 to 90 forms, most queries of a rare form are a first, and the rare forms set the p99.

On 30 machines, before this change, the queries of a settled run of set 10 that read a projection spent 7 ms outside their passes at the median, 35 at the 90th percentile and 74 at the 99th. The others spent 6, 15 and 43.

| Option | Verdict |
|---|---|
| Skip the plan for the document | its errors must be the query's, whatever is read |
| Make the plans side by side | saves about a tenth, by the profile |
| Every voter plans what it sees in the ledger | no message, but five times the parsing for every query |
| **Pass a new form's text on** | chosen. The others take the query's own way, on an executor that refuses the first superstep, so nothing is planned by a second route |

Each of 22 forms was asked on one coordinator, a second later on another with other literals where it had any, and then on the first again. The nodes had no warm-up. Ms outside the passes, median and worst, one run:

| | First of all, as each coordinator's first was | First on another coordinator | Again |
|---|---|---|---|
| 11 that read a projection | 65; 221 | **6; 8** | 7; 15 |
| 11 others | 39; 74 | **7; 26** | 5; 11 |

The price is that a form which never comes again is planned five times. So only documents of 64 MB or more count, and one thread does it, for at most a third of its time.

A cache of plans held 16,000 operators on any heap, and an everyday form weighs about 50 before it is lowered. We feared that 90 forms, each on a document and a projection, would not fit, and let it grow with the heap. That was not measured.
