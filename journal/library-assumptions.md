# Our code against its libraries' source

| Library | Read | We use |
|---|---|---|
| Ratis | 3.3.0: elections, the leader's state, appends, snapshots, changes of voters, every `force` | 3.3.0 |
| Javalin | 7.3.0: its server's set-up, the servlet, exceptions, routing, parameters | 7.3.0 |
| Jetty | 12.1.13: the framing of replies, idle timeouts | 12.1.15, whose source we could not get |
| gRPC | a snapshot of 1.85: keep-alive, stream resets, statuses, deferred messages | 1.85.1 |
| Netty | only through gRPC's use of it | shaded in gRPC |
| JDK | 25: mapping, closing an arena, `force`, `HttpURLConnection`'s retries | 25 |

## Mismatches

Each has a fix and a test. Those in changing voters have [their own page](changing-voters.md).

| We assumed | In fact | So |
|---|---|---|
| A parameter is either read or refused | Javalin drops one that it can't decode, and all of them if `Content-Type` names an unknown charset | `DELETE …?version=3%` removed **every** version. We decode with Jetty's strict decoder. That request also refuses a misspelt parameter |
| A broken export never looks whole | After `Connection: close`, Jetty sends no chunks, and the connection's end is the reply's | Streams ask for chunks. HTTP/1.0 has none, and the manual says so |
| Every failure reaches our handler | Javalin keeps an `Error` to itself: an empty 500, or a stream ended in order | We catch it first |
| `HEAD` is `GET` without a body | Javalin answers 200 for any route, without running it | `HEAD /ready` told a load balancer that a node without a catalog was ready. It now runs the check; other routes give 405 |
| A vote is durable when Ratis returns | It syncs the file and renames it, but syncs no folder anywhere | A power cut could roll back every voter's vote at once. We sync the folder before a vote leaves |
| Resetting gRPC's backoff reconnects at once | It leaves alone an attempt under way, which may wait 30 s on the kernel's ever rarer tries | Attempts end after 5 s |
| The client sends a removal once | `HttpURLConnection` repeats any request whose connection breaks, unless it is streamed | `rm` could remove a version stored in between, or answer 404. Such requests are now streamed |

## Confirmed

| Subject | Finding |
|---|---|
| A handler that works for longer than the idle timeout, as a large commit does | Jetty fails only a pending read or write; a servlet that is running is left alone |
| Cancelling many hedged calls | gRPC's limit on stream resets is off by default |
| Pings | The client pings every 10 s during calls, and the server allows one a second |
| An error's message in trailers | 2,000 characters take at most 18 KB, under our limit of 32 KiB |
| A mapped file that shrinks or can't be read | Every read is a `MemorySegment.copy`, where the JVM turns SIGBUS into an `InternalError`. No checksum or native codec touches a mapping. `DamageTest` truncates a mapped file |
| An interrupt during file work | It closes that channel alone, and the store doesn't take it for a failed disk |
| Workers' and voters' own files | Each is synced, renamed, and then its folder is synced |

## Left as it is

- Ratis relies on a new log segment's name being saved with its first sync. ext4 and XFS do that; POSIX doesn't promise it.
  Syncing the folder after each batch would add a disk flush to every command.
- The list of documents is one message, and a node takes at most an eighth of its heap. Past that, listing fails as `CATALOG_UNAVAILABLE`.
