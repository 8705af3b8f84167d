# Mutual TLS between nodes, always

## The problem

No port may serve a stranger, on loopback either, because any local user can connect there. Off loopback,
traffic must be encrypted too. That allows two designs:

1. TLS off loopback, and a shared secret on each plain call on loopback.
2. Mutual TLS everywhere.

The first means two mechanisms on every port, the consensus port included, and tests and `up` would run the
one that real clusters don't. The second is one mechanism, if its cost is small. An early probe put that at
30 MB a worker and a quarter more CPU for a fan-out of empty calls.

## What it costs

We built the same commit twice, once with plain credentials in `RpcServer` and `Channels`. That build is not
kept, since a switch that turns authentication off is a hazard. Each had five catalog nodes and four workers,
and they took turns for four rounds on a busy 32-core AMD EPYC VM (load average 79 to 172). CPU is the sum
over all nine processes. The first round includes the JIT's work.

| | Mutual TLS | Plain |
|---|---|---|
| CPU to ingest 1 GB, s | 32.8, 28.7, 28.9, 23.3 | 38.3, 27.2, 26.2, 20.5 |
| Time to ingest it, s | 4.1, 4.9, 3.6, 5.7 | 4.5, 6.1, 4.4, 4.4 |
| Q1 on it, median of 60, ms | 55, 50, 50, 60 | 59, 58, 51, 50 |
| A query on a tiny document, median of 300, ms | 22, 32, 23, 21 | 28, 25, 24, 22 |

After the first round, TLS adds 6 to 14% to ingest's CPU. For queries the difference is lost in the noise.
These are queries one at a time: the busy hour itself was not run with and without mutual TLS. So mutual
TLS is always on.

The tiny query is slow either way, against a goal of 10 ms. In other runs its superstep took about 3 ms, and
most of the rest was its two catalog writes. The work now overlaps the first of them.

## TLS on the API

| Each run's figure | HTTP | HTTPS |
|---|---|---|
| **Ingest of 500 MB**, time, s | 4.2, 3.7, 3.7 | 4.1, 4.9, 5.4 |
| coordinator's CPU, s | 2.2, 1.6, 1.7 | 2.8, 2.5, 2.8 |
| client's CPU, with its JVM's start, s | 2.0, 1.7, 1.7 | 4.5, 4.2, 4.5 |
| **Busy hour**, median wait, ms | 27, 23 | 25, 25 |
| p99, ms | 70, 74 | 102, 69 |
| coordinator's CPU, s | 12.6, 12.8 | 12.7, 12.2 |
| the ingest beside the queries, MB/s | 12, 15 | 13, 14 |

One loopback cluster had a catalog node, three workers, and two coordinators that differed only in
`api.tls` and took turns. All of it, the client included, shared six cores of a busy 32-core AMD EPYC VM
(load average 110 to 177). The ingest was of a `threads` XML file. The busy hour was
`bench busy-hour --size 4MB --seed 5 --cores 6 --seconds 20 --rate 10`, whose p99 is the second worst
of 170 waits.

So TLS costs an upload about 1.8 s of the coordinator's CPU for each GB. Not measured: a real network, where a handshake adds round trips;
large documents or answers in the busy hour; and a single `spinecut query` on a new connection.

The runs below came first, and warmed the JIT compiler. They were
on the same processes, which had `warmup = off`. Each pair of runs swapped which side went first.

| | HTTP | HTTPS |
|---|---|---|
| Ingest of 500 MB, s | 11.7, 4.7, 4.1 | 7.9, 5.9, 4.6 |
| coordinator's CPU, s | 10.4, 4.9, 3.4 | 12.2, 5.4, 3.7 |
| Busy hour with `--no-reingest`, median wait, ms | 44, 27, 28, 22 | 41, 35, 25, 22 |
| p99, ms | 161, 62, 162, 57 | 98, 93, 88, 62 |
| coordinator's CPU, s | 15.3, 8.3, 7.4, 6.2 | 15.8, 10.1, 7.9, 6.5 |

The coordinator's CPU fell with every run, by more than the two sides differed, so we repeated the ingests
at the end. That mattered: here TLS seems to add about a tenth to an upload's CPU on the coordinator, and
once warm it adds about half. The client pays more than the coordinator, 2.6 s against 0.9 s for 500 MB. It is
a new JVM each time, and we did not separate its start from its cost for each byte.

## The guide, tried

We followed [the deployment guide](../docs/guide/deployment.md) from the release archive, in five network
namespaces on one bridge, with a client in a sixth. Each had a catalog node and a worker, run by a user other
than root. Over HTTPS, `status` showed five voters and five machines, a 10 MB document was stored with three
copies, and a new `read` token got the same answer as `eval` and was refused `rm`.

The trial used scratch folders, an existing user, 512 MB heaps, `warmup = off` and a `machine` for each
namespace. We started the unit's command by hand: the unit passes `systemd-analyze verify`, but systemd did
not run it. The trial stopped before the guide's sections on growing and upgrading.

## One certificate, and no host names

Every node shares one certificate, and a peer is a node if the cluster's authority signed its certificate for
client use. A certificate for each node would allow revoking one. But any node can already read and change
everything, and adding a machine would need the authority's key. Checking host names would tie certificates
to addresses and add nothing among equals.

The API's certificate comes from the same authority, so without a further check it could pose as a node's
server. Both ends therefore demand client use, which it lacks. `RpcServerTest` tries that certificate, another
cluster's, none, and no TLS.

The API stays plain on loopback, behind its tokens, so that `curl` and a browser work with no setup.

## Memory

A worker of one thread idles at 131 MB resident, or 105 MB with shared pages split. After the warm-up it is
about 205 MB, over the 150 MB target, though only 14 MB of its heap is live: the rest is compiled code, class
metadata and empty heap. Trimming the native heap and a full collection gave 178 to 190 MB, and a class archive
no less, so we kept neither. The warm-up also takes about 16 s of CPU. `up` leaves it out past 100 workers.

We first kept every connection open for ever. With 1,000 workers in four processes, one ingest then ran a
process out of its 20,000 file descriptors, because workers copy files to one another. Connections for
transfers now close after 15 idle seconds. In a smaller ingest, a process had 7,702 descriptors at the end and
3,245 about a minute later.
