# Our code against its libraries' source

| Library | Read | We use |
|---|---|---|
| Ratis | 3.3.0: elections, the leader's state, appends, snapshots, changes of voters, every `force` | 3.3.0 |
| Javalin | 7.3.0: its server's set-up, the servlet, exceptions, routing, parameters | 7.3.0 |
| Jetty | 12.1.13: the framing of replies, idle timeouts | 12.1.15, whose source we could not get |
| gRPC | a snapshot of 1.85 (5fda0c7c35): keep-alive, statuses, deferred calls, the server's callbacks, blocking calls, name resolution, the allocator | 1.85.1, whose core's source we could not get. Each mismatch was reproduced on it |
| Netty | only how gRPC sets it up. `ConnectionsTest` tries its limits | 4.2.17, shaded in gRPC |
| JDK | 25: mapping, closing an arena, `force`, which file calls free a virtual thread's carrier, `HttpURLConnection`'s retries | 25 |
| Hardwood (Parquet) | 1.1.0: the writer's schema, threads and closing; the reader's strings and checksums | 1.1.0 |
| FastCSV | 4.4.1: the reader's defaults, closing quotes, and what it throws | 4.4.1 |
| AWS SDK | `aws-core` 2.59.7: how it finds an endpoint | 2.59.7. We could not get that version's source for `s3` or its HTTP client, so those were tried against a mock and SeaweedFS |

## Mismatches

Each has a fix and, but for the last, a test. Those in changing voters have [their own page](changing-voters.md).

| We assumed | In fact | So |
|---|---|---|
| A parameter is either read or refused | Javalin drops one that it can't decode, and all of them if `Content-Type` names an unknown charset | `DELETE …?version=3%` removed **every** version. We decode with Jetty's strict decoder. That request also refuses a misspelt parameter |
| A broken export never looks whole | After `Connection: close`, Jetty sends no chunks, and the connection's end is the reply's | Streams ask for chunks. HTTP/1.0 has none, and the manual says so |
| Every failure reaches our handler | Javalin keeps an `Error` to itself: an empty 500, or a stream ended in order | We catch it first |
| `HEAD` is `GET` without a body | Javalin answers 200 for any route, without running it | `HEAD /ready` told a load balancer that a node without a catalog was ready. It now runs the check; other routes give 405 |
| A vote is durable when Ratis returns | It syncs the file and renames it, but syncs no folder anywhere | A power cut could roll back every voter's vote at once. We sync the folder before a vote leaves |
| Resetting gRPC's backoff reconnects at once | It leaves alone an attempt under way, which may wait 30 s on the kernel's ever rarer tries | Attempts end after 5 s |
| The client sends a removal once | `HttpURLConnection` repeats any request whose connection breaks, unless it is streamed | `rm` could remove a version stored in between, or answer 404. Such requests are now streamed |
| A connection attempt always ends | No timeout covers the wait for the server's first HTTP/2 frame, and pings run only during calls, which never start | A node that vanished just after the handshake stayed out of reach after it was back. Connections now ping without calls too |
| A dead caller's calls end within 20 s, as a dead server's do | The server had its own times: 60 s, and 20 s more by default | Half-sent slices held a worker's ingest memory for that long. Both ends now share one setting |
| A stream's handler gets `onError` or `onCompleted` | If its `onNext` throws, it may get neither | That slice's memory was never given back. A close handler does it |
| gRPC calls any host that the system resolves | It takes only a URI's host, and throws for `worker_1` | Such a node would register, and its name would end each round of heartbeats. The configuration refuses it |
| Ratis clears up after a broken transfer of a snapshot | Each attempt has its own folder, and they all stay. It matches chunks by number, not by attempt | A bad link could fill a voter's disk. A first chunk now deletes the others' files, and their late chunks are refused |
| Every file system has hard links | Workers and RocksDB fall back on copying, but opening a snapshot did not | It does now |
| `Files.list` throws `IOException`; a renamed file is whole | While reading, it throws the unchecked kind. `cluster.json` was renamed without a sync | The first now counts as a failed disk, and the second is synced |

## Confirmed

| Subject | Finding |
|---|---|
| A handler that works for longer than the idle timeout, as a large commit does | Jetty fails only a pending read or write; a servlet that is running is left alone |
| Many calls, and cancelling them | gRPC's limits on streams and resets are off by default. 5,000 are opened and cancelled on one connection beside another, which survives |
| Pings | Each end pings after 10 s of silence, and the server allows one a second |
| A slice that waits for memory | It stops only its own stream: gRPC refills the connection's window by itself |
| Recycling a message's bytes once it is sent | A server copies them at once. A caller that is still connecting doesn't, but slices are written only when the call is ready |
| Polling for readiness in a handler | A cancellation reaches the call's context without waiting for the handler |
| An error's message in trailers | 2,000 characters take at most 18 KB, under our limit of 32 KiB |
| A mapped file that shrinks or can't be read | Every read is a `MemorySegment.copy`, where the JVM turns SIGBUS into an `InternalError`. No checksum or native codec touches a mapping. `DamageTest` truncates a mapped file |
| An interrupt during file work | It closes that channel alone, and the store doesn't take it for a failed disk |
| Workers' and voters' own files | Each is synced, renamed, and then its folder is synced |

## Parquet, CSV and S3

These libraries came after a5670f57. Each mismatch was shown on a running cluster.

| We assumed | In fact | So |
|---|---|---|
| A Parquet string was valid UTF-8 | Hardwood puts U+FFFD in place of other bytes | `café` in Latin-1 was stored changed, with no error. It is now refused |
| A Parquet writer that is dropped is collected | It owns a thread for each core, which only `close` or `abort` ends | Each download that failed while its rows were read left those on the coordinator: 12 after three, on four cores. It is now aborted |
| The SDK lists any key | It has keys escaped only on request, and XML can't hold a control character | One such key under a prefix gave every glob there `SOURCE_UNAVAILABLE`, for ever. We now ask for the escapes |
| Every object has an ETag | The SDK gives null if the store sends none | That was an `INTERNAL` error, and is now a refusal |

| Confirmed | How |
|---|---|
| Parquet's values | Hardwood's 267 sample files were read by us and by DuckDB 1.5.1, and their first 3,000 rows compared. 188 agree. We refuse 45: variants, intervals, Brotli, LZO, encryption, damage, and a map without values. DuckDB refuses 14 more. In the other 20, the first difference is one of form: nanoseconds, geometry, JSON columns, repeated names, or oddly annotated lists and maps |
| A damaged page | Hardwood checks its CRC, if the file has one |
| The writer refuses an empty or repeated name | A result's columns never have one. DuckDB reads our decimals, dates, times, NaN, nulls and an empty table |
| FastCSV wraps every `Throwable`, and by default allows an unclosed quote | We unwrap the first and forbid the second. It has no comments and trims nothing by default |
| A listing or a body that is cut short; 503 `SlowDown` | Each is asked for again, and the version is exact |
| An empty page in a listing; `Content-Encoding: gzip`; keys with `+`, `%`, `#`, `//` or `./` | Each gives the exact version |

## Left as it is

- Ratis relies on a new log segment's name being saved with its first sync. ext4 and XFS do that; POSIX doesn't promise it. `SegmentNames` syncs the folder for it, so k/09, which was read from this line, is no open bug.
  Syncing the folder after each batch would add a disk flush to every command.
- A node takes a message of at most an eighth of its heap, and 256 MiB. A larger one fails as the final `MESSAGE_TOO_LARGE`, an error that states the limit,
  though no retry can help. The list of documents is one message, and so are a worker's tasks in one superstep, a task's result, and a DTD.
- A slice that waits for memory holds up to 4 MiB of Netty's, outside the heap and outside the budget. Each upload has at most 24 in flight.
- The JDK frees a virtual thread's carrier during `force`, but not during an ordinary read, write or deletion. A worker with one core
  answers no heartbeat meanwhile, so a very slow disk looks like a dead worker. Tasks have their own threads.
- gRPC looks a name up again only when a connection ends, so `AddressWatch` does it meanwhile: see [libs/12](bugs/libs-12-nodes-that-swap-addresses.md).
- Without `s3.endpoint`, the SDK obeys `AWS_ENDPOINT_URL` in a worker's environment. That is from its source, and wasn't tried.
- Any 400 from a store is final, S3's `RequestTimeout` too. A matching key with a control character is refused.
- A Parquet column of the type JSON is stored as a string.
