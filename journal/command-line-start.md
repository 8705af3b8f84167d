# Starting the command line fast

**Problem.** An analyst who queries from a shell waits for a JVM before the query is even sent. The
target for a tiny document is 400 ms, and the goal 150 ms. The first version took 671 ms.

All figures are medians of 15 runs of `query d 1` against a stub server on loopback, on a busy 32-core
AMD EPYC VM (load 13 to 20, where `java -version` took 40 ms). They drift by about 15% between rounds.

| Step | ms |
|---|---|
| whole class path, no cache; only the wanted subcommand is built | 671 |
| + the JDK's AOT cache | 530 |
| + picocli's lookups for Groovy and `java.sql` turned off | 401 |
| a classic CDS archive in place of the AOT cache, same flags | 377 |
| one lean jar + AOT cache, through the script | 269 |
| + C1 only, and a query with no option bypasses picocli | 158 |
| the same, with an option (`--json`) | 289 |

The script's own share is 18 ms: it reads the JDK's `release` file instead of running `java -version`,
and compares modification times before it checksums sources.

**Wrong guess.** I expected the AOT cache alone to do it. It gave a fifth. The class-loading log showed why:

1. picocli is compiled for Java 5, and none of its 184 classes came from either kind of archive.
   `LeanJar` rewrites them with stack maps, through the JDK's class-file API.
2. A lookup that fails, for an optional class or a service provider, opens every jar on the class path,
   the servers' too. Turning off picocli's lookups helped, but `URL` makes its own. So the commands
   that only call the API get one small jar.
3. Reading annotations generates a proxy class for each annotation type, which no cache holds. In a
   class-initialization log, building and running the parser took about half of the process's life.

**No gain** on the lean jar: `-XX:-AOTClassLinking` (285 against 238), static or dynamic CDS (280, 282),
huge pages (266), no archive relocation (255).

**Choice.** Keep picocli's annotations, which give help and completion from one source, and bypass the
parser only for `query NAME QUERY`. Building the model by hand would speed up options too, but every
option would then be declared twice. A resident daemon or a native image was not tried: one adds a
process to manage, the other a second toolchain.

## Nodes

`up` of nine nodes was slow on a small host: 69 s on 2 cores of the same VM, at load 65. A catalog node
loads over 15,000 classes. With warm-up off, on 4 cores, single runs:

| | `up` | CPU s, catalog node | CPU s, worker |
|---|---|---|---|
| no archive | 23.8 s | 13 | 5 |
| a CDS archive of a node's classes | 15.5 s | 7 | 3 |

But making the archive takes a training run and a dump, and a first `up` on 2 cores that made it took
76 s: no gain. So it is made only for 16 nodes or more, and used whenever it exists. Limiting nodes to
C1 cut their start-up CPU by about two thirds, but was rejected, since the kernels need C2.
