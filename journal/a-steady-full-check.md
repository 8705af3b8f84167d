# A steady full check

**Problem.** CI refused two of four submissions, each for one test that had passed before. The second was the console's first `PUT` after `up`, with `CATALOG_UNAVAILABLE: no leader answered in 10000 ms`. That suite had taken 102 s, nearly all of it in `up`.

## Reproducing it

We started the console's cluster five times on two cores, beside six busy loops and a test run.

| `up`, s | 80 | 90 | 72 | 102 | 126 |
|---|---|---|---|---|---|
| first `PUT`, s | 6.7 | 8.5 | 11.2 | 12.3 | 12.8 |
| second, s | 2.5 | 2.0 | 3.0 | 3.3 | 2.8 |

All five succeeded, so the failure itself didn't repeat. But `up` took as long as it had in CI, and the coordinator's log, which we read for the first run, had the same message while the leader lost its term.
So we take the cause to be starved cores: the suite started at the moment when three lanes of Maven did. The guess that a worker was still counted as dead was wrong for this failure, though the bug was real.

## What changed

| Cause | Change |
|---|---|
| `up` took a worker that the catalog had as dead for ready, and waited neither for the format nor for a command to pass the log | It waits for all three (`LocalClusterTest`). Users met this too |
| The clients' clusters started beside the busiest lanes | They run in the last phase, and the random tests, which fill any number of cores, run at a lower priority |
| Set-ups sent each request once | The console's repeats a retryable error under its key, and prints each. `ApiUser` repeats a request that never started, and an ingest that met no leader |
| Only some test classes waited for the catalog's format | `TestCluster` does |
| The tests' ports and those of `up` overlap, and neither saw a port that the other had picked | Both reserve the UDP port of that number |
| The update's test counted files in a shared cluster | It has its own |
| The exchange's tests stopped `w2`, which on a busy host may have finished nothing | They stop a worker that has results |
| Modules were tested against jars in the user's Maven repository | CI has its own, which links to the user's libraries |
| A failed lint printed no warning | It does |

`ColdDiskTest` is seeded and so steady, and `BoundedConnectorTest` and `ClusterAppendStreamTest` are unchanged.

## Tests that are strict again

A tester who hadn't written these changes compared them by reading.

| Test | Against the last commit | Against the time before it was loosened |
|---|---|---|
| An admin's cancel stops every task; 200 random cases of times | stricter | equal |
| An append waits for a held rewrite | stricter | stricter |
| The checker records every try of a removal, and sends some with `If-Match` | stricter | about equal. Nothing checks that "overtaken" was justified |
| An update makes one chunk on three workers | stricter on other uploads, **looser** in that a fourth copy may go within two minutes | looser likewise |
| A worker's death in an exchange | equal | never loosened |

The spare copy is allowed by design, when a worker is suspected between the two choices of holders. The tester also called the set-ups' repeats a loosening, which they are.
