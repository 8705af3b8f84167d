# Overload

**The problem.** [load/02](bugs/load-02-overload-collapsed.md) and [load/03](bugs/load-03-id-lists-stalled-everyone.md). The aim, at ten times the load that a cluster can carry: 90% of its peak answers a second, the rest refused at once,
a quiet user within 3 times his idle wait, and back to normal in 10 s. [The manual](../docs/internals/scheduling.md#overload) states the rules.

The latest changes and figures are in [How many queries run under overload](places-under-overload.md).

## Step by step

The load of load/02: 250 users by Zipf's law send 1,500 queries a second and retry, 15% of them groupings, to nine nodes that have just started. One run each, on four cores of a busy host, of which the load took one. Each row adds to the last.

| Change | Answers in each 10 s | What it showed |
|---|---|---|
| the release | 143, 240, 252, 6, 220 | 15,000 requests without a reply, and 4,766 threads on one lock |
| shared reads of tokens; bounds in `Guard`; a line that shrinks | 30, 256, 38, 342, 514 | replies came, but 7,000 were 503. Leaders lost their seats |
| refusing on the socket's thread | 200, 246, 416, 509, 485 | no election, and no 503 |
| work in task time | 98, 96, 224, 501, 541 | nothing was refused in the first 10 s |
| counting queries that are being read; a crowd begins overload at once | 148, 256, 394, 500, 639 | 26,000 refusals in the first 10 s |

## Wrong guesses

- **That the lock was the cause.** It was the first of three. Javalin ran everything on virtual threads, its selectors too, so a flood of requests that were only to be refused stood in one queue with the voter's commands.
  A bound that is checked on a virtual thread comes after that queue. And my own monitor in `Admission` then had 382 threads on it, since each hand-over went through the same queue.
- **That a user's cost is the time for which he holds a place.** In the first seconds a trivial query holds one for seconds, and its user was marked as heavy for good. Task time is far less affected.
- **That an unknown user is quiet.** Then a whole crowd is, until each has been seen. His next query now counts, at the usual cost.
- **That quiet users could share the count of places.** They then keep it above the others' limit, and the line never moves. They have their own. With half as many as the others, or as many, a simulated quiet user sometimes found none free.
- **That a short line is enough.** `check overload` failed on its first run. Its cluster ends 4 queries a second, and had started 250 before it noticed, which took up to 36 s each. Hence the eviction of the newest.
  That run also showed a fault of the check, which counted only answers that came within its first wait of 1 s. It now follows each 202.

## Bursts

A fixed short line would be simplest. But a batch of 500 long queries was accepted whole before, and clients give up after 30 s of refusals. So the limits shrink only when arrivals stay over twice the departures, or 32 users are without a place.
A pool of clients that waits for its answers never meets the first rule. The price is that a slow cluster notices late: at 8 queries a second, a coordinator's 64 places take 8 s to fill.

## Figures

`spinecut bench overload --size 300MB --seconds 15`, three runs in turn with the release on a quiet host, with nodes and load on the same 14 cores. This was before the eviction was added.

| | Aim | Now | The release |
|---|---|---|---|
| answers a second under overload | | 136, 164, 149 | each run was stopped after 100 s, with no figure |
| as a share of the peak just before | 90% | 104%, 116%, 98% | |
| as a share of the peak just after | 90% | 71%, 78%, 73% | |
| a refusal, at the median and at p99 | at once | 1.1 ms, and 0.7 to 0.8 s | |
| neither answered nor refused | 0 | 0 | |
| the quiet user's median ÷ his idle one | 3 | 4.4, 4.4, 6.4 (76 to 96 ms) | |
| back to normal | 10 s | 1.0 s | |

The nodes were still warming up, so the true share lies between the two. The slow refusals are of queries that lost their place in line.

## On separate machines

`bench overload --size 1GB`, on 30 one-core workers and five coordinators of 2 cores, with TLS. About 2,000 queries a second for 30 s, one run each. The first began while some workers were warming up.

| | Aim | fa90d114 | With the three changes below |
|---|---|---|---|
| answers a second, and as a share of the peak | 90% | 221, 101% | 253, 119% |
| a refusal, at the median and at p99 | at once | 10 ms, 24 s | 7 ms, **9.4 s** |
| the quiet user: idle, median, p90, in ms | median within 3 times | 16, 135, 17,940 | 27, **141**, 514 |
| back to normal | 10 s | not within 15 s | 1 s |

They went in together, so we don't know each one's share. Over 100% is partly because cheap queries are now preferred.

- **Open connections come before new ones.** Waits of many seconds had never shown without TLS. Our reading, which we didn't confirm by a profile: handshakes run on the thread that reads the sockets, and once that is behind, each new request finds its client's
  connections busy and opens another. The acceptor now waits for one turn of the selectors after each connection. A fixed rate of accepts would have capped clients that open one for each request.
- **A query's cost is predicted** from recent ones with its text, or on its document, and counts in its user's rank. A refusal used to count at the usual cost, so a user of trivial queries who was refused once was soon no longer quiet.
- **A quiet user's query starts 2 s ahead** in the workers' lines.

**The quiet user's median didn't move.** The coordinators' cores were 62 to 99% busy, about a quarter of it for the VMs' network tunnels, and his query has one task. So we take his wait to be theirs, and not the workers'.

## Left

- **The quiet user's wait.** Up to 120 queries run at once, where 24 clients already gave 91% of the peak. Fewer places, or a coordinator that counts its own CPU as the scarce thing, is the next thing to try.
- The slow refusals are probably of the first seconds, in which every coordinator's cores were full.
- An export by path is charged no task time, and is never evicted.
- **The script of load/02 has not been seen to pass.** With reuse off and before the eviction, on four busy cores, its quiet user's median was 19 s in the fourth ten seconds and 2.3 s in the last. It has no result on six cores, or with reuse on.
- **It still fails, and the changes may have made it worse.** One run each with reuse off, on three cores of a host with a load average near 150. In all three the quiet user got fewer than ten of his 100 answers.

  | | Answers | Without a reply in 25 s | 503 |
  |---|---|---|---|
  | fa90d114 | 578 | 158 | 0 |
  | the three changes | 1,261 | 16,364 | 0 |
  | those, with connections paced only under TLS, which this script lacks. Not kept | 10 | 10,161 | 934 |

  We had blamed the pacing. The next suspect is that a query which hasn't been read was taken to cost nothing, so that most got past the socket's thread. It now counts at its user's mean. That was no cure: 200 answers, none of them the quiet user's, and 22,049 without a reply. So the cause is open: the host's load, `PacedConnector`, or admission. Compare the builds in turn on six quiet cores first. The machines above ran without this last change.

## All three were taken back, and two restored

load/02 with reuse off, nodes and crowd on six cores, on three quiet VMs. The script takes about 80 s if requests get replies, and we stopped it at 130 s in the first two rows and at 100 s in the others.

| Build | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| fa90d114 | not seen | ends | ends |
| with the three changes | stopped | stopped | stopped |
| without the pacing | stopped | stopped, without the bound too | |
| without the changes to admission | stopped | stopped | stopped |
| without either, with or without the bound on connections | not ended in time | not ended in time | ends, twice |

So the changes made this crowd worse, and the pacing is enough for that. **Admission's share isn't shown:** only VM 3 ever met the shorter limit, which we shouldn't have shortened. We went back to
fa90d114's admission and acceptor, and kept the bound. Commits 4078cc64 and b89b0c5a have the code. That gives up what they gained under TLS, where the quiet user's p90 was 18 s without them.

Where the script ended, every request had a reply, but the quiet user was refused with the crowd: his median was 25 to 48 s in the first ten seconds, and 0.7 to 13 s in the last.

**Taking back the changes to admission was a mistake.** With the longer limit, the script ended on two of the VMs, and on the third with no build. The quiet user's median in the last ten seconds:

| Build | One VM | The other |
|---|---|---|
| fa90d114 | 0.28 s | 1.0 s |
| costs predicted, no pacing | **0.16 s** | **0.21 s** |
| neither | 7.5 s | 1.0 s |

With the prediction it was 1.7 and 9.2 s in the first ten seconds. These are single runs. The prediction and the head start are back, and the pacing stays out.

## Where the quiet user's time goes

`bench overload --size 100MB --seconds 15 --seed 1` at 61857593, on a cluster from `up --no-warmup`. Nine nodes and the load shared four cores of an otherwise quiet host. It is one run, with none of the release beside it, and can't be compared with those on 14 cores above.

| | Aim | Seen |
|---|---|---|
| answers a second, of 410 sent | 90% of the peak | 49.5: 121% of the peak just before, and **63%** of the one just after |
| a refusal, at the median and at p99 | at once | 11 ms, **2.1 s** |
| neither answered nor refused | 0 | 0 |
| the quiet user: idle, median, p90, in ms | median within 3 times | 21, **343 (16 times)**, 4,045 |
| back to normal | 10 s | 1.0 s |

A second quiet user asked a query on a document of 11 KB throughout, and split each wait by the reply's `stats`. These are medians of 5 s, in ms, so the parts don't add up. Two queries of the first 5 s got no answer, and are left out.

| | Idle, afterwards | First 5 s of the crowd | Next 5 s |
|---|---|---|---|
| the whole wait | 11 to 15 | 303 | 201 |
| in admission's line | 0 | 14 | 0 |
| in supersteps | 1.7 | 136 | 123 |
| the rest of the evaluation | under 1 | 25 | 16 |
| outside it: HTTP, the token and the ledger | 9 to 12 | 125 | 60 |
| `GET /health`, for comparison | 2 | 21 | 12 |

So admission lets him pass, and the time goes after it. The kernel's `schedstat` shows one cause: a thread of gRPC waited 1.7 to 4.4 ms for a core each time it ran, against 0.1 to 0.2 ms when idle, and a query changes threads many times.
Tasks had only 14% of the cores, and the compilers more than that. So this run mostly shows cold JVMs that are short of cores. How much of a superstep is spent in a worker's own line was not measured.

Not tried: fewer than 8 places on each coordinator, where five coordinators' 40 are here 0.8 s of work and not the intended 0.1 s; and a higher niceness for task threads.

**The scripts, at the same commit.** Each ran twice on those four cores.

| | Beside two other test clusters, with the host's load near 80 | Alone |
|---|---|---|
| load/02 | **shows its bug:** the quiet user got 1 answer, and about 13,000 requests no reply | holds: every request had a reply. His median in each 10 s was 3.5, 17.9, 1.4, 0.7 and 0.4 s |
| load/03, the bystander's longest wait (limit: 10 s) | **shows its bug:** 27.3 s | holds: 6.4 s |

Nothing was changed between the two. A coordinator that is starved enough still leaves requests without a reply.

With 14 cores, and a host that was less starved, one run of `check overload` on 2f980198 passed: 959 answers, 37,878 refusals and no violation. It too had 4,243 requests without a reply.
