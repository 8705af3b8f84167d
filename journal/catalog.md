# The catalog: Ratis over our own transport, with RocksDB behind it

Every query waits for two catalog writes, and for an election if the leader dies, so the catalog is part
of the p99. Its ledger also grows for ever. Figures are from a busy 32-core AMD EPYC VM (load average 45
and more), on loopback, with one disk shared by all voters.

## The library

Early probes chose Ratis 3.3.0 over ZooKeeper: both lost a commit to a rolled-back disk, and only Ratis
could be gated and take our own state machine. We did not repeat them.

## The transport

The probe had gated votes by wrapping Ratis's gRPC transport in dynamic proxies. The full rule
([vote-gate.md](vote-gate.md)) also has to withhold acknowledgements and carry a boot's identity. Reading
the source, that meant smuggling fields through Ratis's messages, since the leader casts its follower
records to a private class and they cannot be wrapped. It also meant a second port, a second Netty and a
second TLS setup. We did not build that. Ratis lets an application supply the transport and the log
appender, so `GatedRpc` and `Appender` carry its messages over the node's own connections.

At first that cost pipelining, which [came later](the-floor.md). It buys one place to handle each trap:

| Trap | From | What we do |
|---|---|---|
| a paused leader's "linearizable" read is stale | early probe | every fresh read is a log entry |
| an empty folder is formatted without complaint | early probe | our `seat` file; an empty folder joins under a new ID |
| a rolled-back follower never catches up under the same leader | early probe | the appender believes the follower's next index |
| 150 to 300 ms timeouts flap | early probe | 400 to 800 ms, [stretching](election-timeouts.md) under delay, and heartbeats go on during a slow fsync |
| with no previous entry, a follower commits one too many | early probe | the appender lowers the commit index that it sends |
| a pause of 60 s closes the server | early probe | threshold raised; the voter restarts a server that closes, or exits |
| a server accepts appends meant for another peer ID at its address | source | each call names its addressee |
| a received snapshot is not synced before the log is dropped | source | synced before it is put in place |
| a torn last entry stops a start | source | the log is cut there, and the gate treats it as an old disk |
| formatting clears the snapshot folder | our restore test came back empty | the restored snapshot moves in afterwards |
| a follower's appends queue on the JVM's common pool | our random fault test hung for 60 s | that queue is turned off |

The last one would have been hard to find in production: a coordinator shares the voter's process, and
one parallel stream of catalog calls would have stopped all commits.

## Latency

`./spinecut bench catalog`: five voter processes, one client, 256-byte answers, back to back.

Ratis follows each commit with an entry that notes it, which its guard against empty logs needs. With one
batch in flight, the next command queues behind that entry's round trip and fsync. The appender now holds
a lone note back until the next command. Alternating runs of 2,000 queries (`--faults 0 --queries 2000`);
the second build also has the common-pool change:

| pin, ms | median | p99 |
|---|---|---|
| note sent at once | 8.5, 9.2 | 21.0, 22.4 |
| note held back | 6.1, 8.3 | 13.0, 20.6 |

The last run met a load average of 125 to 230, and the others 45 to 70, so the gain is likely but not
well measured. Recording costs the same as pinning. No run had an unprovoked election.

A client never waits for a timeout. After 250 ms, or a refusal, it asks every voter every 50 ms and keeps
the first call open; commands are safe to repeat, so that is free.

| first query after the fault, ms | median of 5 | worst |
|---|---|---|
| leader killed | 810 | 1,291 |
| leader paused | 760 | 1,049 |

A leader paused for 70 s came back as a follower (`--pause 70`).

## The store

The ledger never forgets an ID: 126 million a year at 4 queries/s. So a snapshot must not cost time in
proportion to the state. RocksDB's checkpoints are hard links; H2's MVStore and SQLite would copy the
file, so we did not try them. The price is a native library. RocksDB's own log is off: the working store
is rebuilt from the last checkpoint and Raft's log at each start, which leaves one recovery path to test.

`LongHistoryTest`, with answers kept for an hour:

| queries | heap after GC | on disk | snapshot | pin and record, applied |
|---|---|---|---|---|
| 0.5 million | 27.1 MB | 23 MB | 43 ms | 108 µs |
| 2 million | 27.0 MB | 78 MB | 35 ms | 136 µs |

That is about 38 bytes for each expired ID.

## Smaller choices

- **Time.** Stamping entries with the leader's wall clock lets one forward jump end every lease and
  expire every answer. The clock adds up differences of one leader's monotonic clock instead.
- **Placement** names disks, not workers, in groups: a worker that returns empty has a new disk id, so
  its copies stop counting with no write per chunk. A first design listed surplus copies as "retired" in
  the group. A delayed delete could then hit a disk that had been added back, so storage uses generations.
- **IDs after a restore.** A backup cannot know which IDs were used after it. New tokens or a new
  namespace would let a retried ID get a second answer, so unknown IDs are refused unless they show that
  they are newer than the restore. That rests on clients' clocks not running ahead.
