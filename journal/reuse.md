# Reusing answers

**The problem.** Published figures suggest that half of a warehouse's queries repeat. A version never changes, so a repeat need not run, on any coordinator, and equal queries in flight can share a run.

**What must not change.** Freshness and one answer for an ID both rest on the pin. So reuse sits below it, in `Evaluation`, and replaces only the computation of one page on one version.
A hit on a guessed version is thrown away like any other early work if the pin names another. Nothing has to be invalidated, by `rm` or by a restore.

**The key** is a SHA-256 of the engine's revision, the upload's ID, the version's description (which has the manifest's checksum), the text and the options. A document's name and a version's number are not enough, since a restore can give a number again.
`Outcomes.ENGINE` must therefore rise with any change of answers, as it already had to for later pages. A query that reads several documents must put all of their versions into the key.

**Permissions.** The token is checked before the pin, and the key names only what the pin resolved. When tokens get a scope, checking it there is enough. What does leak is that somebody asked the same.

## Where the answers live

Only the last was built, so the others have reasons and no figures.

| Option | For | Against |
|---|---|---|
| A cache on each coordinator | no call | a repeat on another coordinator runs, and so does an equal query in flight |
| An index in the catalog, from key to ledger entry | the answers are there already | a new format, for a cache; a log entry before each run |
| Each coordinator tells all others | a miss costs no wait | messages and memory grow with the coordinators, and two that start together both run |
| Send the query to the key's home, to run there | sharing is local | progress, cancelling, pins and admission would all have to cross nodes |
| **A home for each key, which holds the answer or a claim** | one call decides hit, wait or run | a miss costs that call |

The homes are the catalog nodes, since every coordinator knows those five, but `RecentAnswers` has nothing to do with their log. Coordinators that disagree on which are up only miss.

## Faults

- A claim lasts 750 ms and is renewed, so a waiter outlives a dead runner by that much. A claim is named by user and ID, so a query that fails over takes its own claim at once. With a random name, each failover would have waited.
- Homes are pinged each second, and a claim waits 250 ms at most. After two other runners have failed, a query runs by itself.
- Errors are not kept. Some final ones depend on the heap, and would then have outlived a restart with more.

## Left

- A waiter has the runner's place on the workers. If the runner's user is flooding them, the waiter is slower than he would be alone.
- A waiter holds a place in admission, and shows no progress.
- A hit still costs the ledger's write, with its own copy of the answer.
- Later pages and stored rows are not reused.

## Tests

Tests that repeat a query so that its tasks meet a fault would have passed without running any. So the cluster's tests and the checker send `reuse=false`, and the clusters of the command line's, Python's and the console's tests start with `spinecut.reuse.bytes=0`.
Scripts from outside should start theirs with `--jvm-option=-Dspinecut.reuse.bytes=0`. `ReuseTest`, `ClusterReuseTest` and the checker's `Repeaters` allow it.

## Figures

`spinecut bench reuse --size 30MB`, one run, on four cores of a very busy host with nodes that were still warming up. It needs repeating on a quiet one.

| Query | Median ms | p90 ms | Without a task |
|---|---|---|---|
| new, reuse forbidden | 76 | 176 | 0 of 180 |
| new | 87 | 222 | 0 of 180 |
| repeated | 43 | 77 | 179 of 180 |

A miss thus cost 11 ms here, where every hand-over between threads was slow. If that holds on a quiet host, start the run beside the claim.

## After an append

A task is a pure function, so its output can outlive its version. Only the last option was built.

| Where the outputs live | Verdict |
|---|---|
| On the workers | Every chunk would still get a task, and another copy would miss |
| On the coordinator | A repeat on another coordinator would miss |
| **With the query's home, as one string of bytes** | Chosen. The home now goes by the document's name and not its version. The claim's reply brings the outputs and the settlement takes the new ones, so no call is added |

Nothing rests on the home having the right ones. Each output is known by 128 bits of a SHA-256 of the plan, the arguments, the chunk's file, and each piece's depth and boundaries.
A query can only match the files of the version that it was allowed to pin. `KeptOutputsTest` hands queries the outputs of other queries and versions, and the fault checker's appenders ask each version with reuse too.

**A wrong guess.** The first key was the task's own bytes less its positions, and it missed every chunk in both tests. An append had changed the labels on the rim, and whether the pieces' errands were alike.
`TaskKeys` now writes what a task means: the boundaries themselves in place of shortcuts and lineages, and positions only if the pass reads any. A pass that summarizes keeps the errands and the spines' labels, since its summaries may leave out what nobody wants.

Task time with reuse ÷ without, on 1 GB of `github` in 64 chunks, after each of three appends of 10 MB. Three workers shared four cores of a busy host, each query went to the next of five coordinators, and the answers were equal. Each figure is one run.

| Query | Task ms without | First append | Second | Third |
|---|---|---|---|---|
| tasks with reuse, of 65 or 66 | | 2 | 1 | 1 |
| a count on two fields | 92 to 149 | 0.044 | 0.027 | 0.018 |
| a search | 16 to 20 | 0.098 | 0.050 | 0.049 |
| a sum | 6 to 9 | **0.21** | 0.090 | 0.065 |
| a day's window | 8 to 10 | **0.21** | 0.066 | 0.097 |
| a look-up | 3 to 12 | **0.29** | 0.062 | 0.038 |

The target of 0.1 is missed by the cheapest queries after the first append, which also rewrites the root's chunk. A lone task took 0.4 to 0.9 ms, where one among 65 took 0.05 to 0.2.

**Left.** Groups, quantiles and sorted rows are merged on the workers, so no task's output comes back. A query with `doc()` or `collection()` keeps nothing. A chunk that ranges ruled out has no output, and gets a task if the next version's search doesn't rule it out.
The keys' cost on a coordinator wasn't measured at 60,000 chunks, where the outputs about fill their 2 MB.
