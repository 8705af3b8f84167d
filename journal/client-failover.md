# Failing over from a paused coordinator

**Problem.** A killed coordinator resets its connections, and a client moves on at once. A paused one
accepts the connection and says nothing, which is also what a healthy one does during a long query.
The extra wait may be 3 s at most, and the goal is 1.5 s.

| Option | Verdict (reasoned, unless a figure is given) |
|---|---|
| A read timeout near 1 s | Every slow query would be dropped and sent elsewhere. That coordinator adopts it and runs it again, so overload would feed itself |
| Hedge every request after a fixed delay | The same duplication, for each query slower than the delay |
| Very short long-polls, and treat a late 202 as death | Works, but a waiting query repeats its request several times a second |
| **Probe `/health` while a reply is late** | Chosen. It asks the right question, costs no catalog work, and one probe serves all of a client's requests |

The probe starts after 0.2 s of silence, and repeats every 0.3 s (it was 0.1 s, which is 2,000 a second from 200 waiting clients). After 0.6 s with no sign of life, the request also goes to the
next coordinator. The first attempt stays open, so a false alarm, such as a long collection pause, costs
one duplicate run and no waiting; the ledger keeps it to one answer.

Both times grow with how long the request has already waited, from 0.8 s on, up to a probe a second and 2.2 s of silence. In an overloaded
busy hour, 250 clients' probes had been the coordinators' largest cost, and false alarms ran 231 extra copies of 242 queries.

A query that gets 202 goes back to the same coordinator. Taking turns there would have each
coordinator adopt it in turn.

Patience was at first counted for each request. A query is one request a second, and an error starts it again, so a
query that always failed after more than a second was repeated without end. With every worker paused and a patience of 2 s, the
command ran for 30.7 s, until the connections to the workers timed out. A query's requests now share one deadline for each error
code. One deadline for all would make a long query give up at its second, unrelated fault.

`rm` is the one request that isn't safe to repeat: a late duplicate could remove a version stored
after the first had been acknowledged. It fails over only if the connection was never made.

**Measured** with `bench busy-hour --size 50MB --fault pause-coordinator,…` on 8 cores of a heavily
loaded 32-core AMD EPYC VM, two runs: the worst extra wait was 604 and 766 ms with a coordinator
paused, and 105 and 170 ms with one killed.

## The Java client's timeouts, as tuned

A connection may stand still for 10 s more than a request's `wait`, for 20 s in any other `GET`, and for 60 s in other requests.
An upload also gets a second for each of its first 256 MiB and 4 s for each GiB, and its time starts again whenever its [`activity`](../docs/reference/ingest.md#the-http-protocol) changes. Comparing a compressed source with its ID's version may take an hour.
Before a download it has 30 s, or five minutes if a query selects the subtrees, and only a failed probe ends that wait in an error. Within a reply it has 45 s.
An export goes on elsewhere after 10 s without a byte from a coordinator that fails its probes, or 45 s from any.
