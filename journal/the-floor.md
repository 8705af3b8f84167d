# The floor: what a query on a tiny document waits for

**The problem.** On release 0.1.0 such a query took 16 ms on one host and 40 ms across machines 2 ms apart. Once tasks are cheap, that is most of the wait.
This was the first round. [The second](a-shorter-path.md) halved it again.

## The floor on paper

| | Round trips in a row | Syncs in a row |
|---|---|---|
| Release: client, then pin (coordinator to leader, leader to followers) beside the workers, then record (the same two) | 5 | 2 |
| Now: client, workers, one write | 4 | 1 |

The answer must be recorded after it is known and before it is shown, so none of the four can overlap. With a sync of 0.3 ms, that is about 0.5 ms on one host, and 10 to 12 ms where a round trip is 2.4 to 3.
We had expected the single write to halve the wait. But the pin already ran beside the workers, so it saves only what the pin took beyond them.

## Where the rest goes

Clock readings in every process, on one slow 8-vCPU VM, after 200 queries for each coordinator and with the single write (22.2 ms in all):

| Step | ms |
|---|---|
| the client and Jetty, both ways | 3.4 |
| token and request body | 0.7 |
| parsing, and accepting the query | 1.4 |
| planning, the superstep, the answer | 6.1 |
| building the command; to the leader | 1.4 |
| into the leader's log; to the followers | 1.8 |
| a follower's append and sync | 2.3 |
| back to the leader, and the commit | 2.0 |
| applying it | 0.6 |
| back to the coordinator | 1.3 |
| log line, reply and audit | 1.2 |

A profile was flat. Applying a pin, which takes 0.05 ms in a loop, took 0.6 here: every step runs once, on a thread that has just woken, in code that the JIT has hardly seen. So the wait is CPU, not the protocol.

## What was done

| Change | Effect |
|---|---|
| A query that ends within 50 ms sends its answer with its pin | with the next three rows and one stream to each worker: 17.8 to 15.6 ms and 18.4 to 13.6 on two VMs, and 37.3 to 28.4 across machines |
| Up to three batches in flight for each follower | nothing for a lone client (6.5 ms a write against 6.2, on two VMs). It is for a write that meets another write or a heartbeat; we didn't measure that apart |
| The appender has its own signal | Ratis's is lost if it comes just before the wait, which then lasts until the next heartbeat. Found by reading. The release's worst waits of 154 to 208 ms, in three of eight runs, fit that; no later run had one |
| Two thread hand-overs, one check of the command and the log line are off the path | not measured apart |
| Coordinators and voters compile after 16 calls and optimize after 500, not 200 and 5,000 | after 200 queries, 19.6 to 15.5, 22.5 to 20.0 and 26.7 to 24.7 ms on three VMs; 28.4 to 23.2 across machines. Those trials gave the workers the flags too |

The one-host figures are medians of 500 queries after 1,400, unless they say otherwise. The same VM varied by half from one run to the next, so the result was taken on a quiet
machine (32 vCPUs, AMD EPYC family 25), three runs of each in turn, with the nodes on eight of them and `bench shapes --items 100 --shapes balanced --queries Q1 --runs 300`:

| Median, ms | Release | Now |
|---|---|---|
| after 200 queries | 17.5, 18.5, 18.9 | 11.4, 11.5, 11.8 |
| after 3,000 | 10.4, 11.4, 12.1 | 7.5, 8.2, 9.1 |

That includes the engine's changes of the same time. Across five 2-vCPU VMs 2.1 to 4.1 ms apart, through tunnels that use their cores, one run each gave 37.3 and 23.2 ms. The aims of 8 and 20 ms are narrowly missed.

## The single write

The answer is a field of the pin, not a command of its own. If the catalog won't take it, that same entry is the ordinary pin, so a wrong guess costs no write. A voter of the old release would not see the
field, so every voter ignores it until the catalog has format 2.

Waiting longer than 50 ms would save more writes, but a wrong guess is found only at the pin, and costs that long once for each coordinator after each ingest. A query that ends just after the limit waits for
the rest of its pin, which it used to overlap. Nothing holds the files before the pin. They can vanish only with their version, and then the pin names another or refuses.

## Tried, or left

- Only the quick compiler, with no profiling: 23.9 ms against 23.8, on two VMs. No gain.
- A stream in place of each unary call between voters. Headers were about a fifth of the network threads' samples, so perhaps 1 ms. It needs the old calls beside it for upgrades. Built in the second round.
- Accepting the query while the workers run would hide up to 1 ms. Not built.
- Ratis's applier can miss its signal in the same way, for 100 ms. It is out of our reach, and we have not seen it happen.
