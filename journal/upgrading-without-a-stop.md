# Upgrading without a stop

**Problem.** All upgrades so far stopped every node. A coordinator sends a recipe, not a plan, and each worker plans the query again, so both need the same
engine, and that has changed in every release. Whatever lets 0.6.0 go to the next release has to be in 0.6.0 already.

## Options

Only the last was built. The others were dropped on paper.

| Option | Verdict |
|---|---|
| A coordinator uses only workers of its own engine | Each chunk has three copies. Old coordinators work until the third machine stops, and new ones only from when two old machines are left. On 30 machines neither works for 25 restarts. Even on five there is a gap, while the third restarts |
| The same, rack by rack | Works only with exactly three racks, and then all queries run on a third of the cluster with no spare copy |
| The same, and workers read missing chunks from peers | Half way, an eighth of the chunks has no copy on a given engine, and those cross the network for every query. It also needs a second kind of scheduling, and coordinators that hand queries over |
| Keep recipes and tasks compatible between releases | Freezes the part that changes most, 29 times so far. A slip is a mixed plan, and so a wrong answer |
| The previous release in a second process | Better isolation, but a second heap on machines sized for one, two pools of threads that don't give way to each other, and two ports |
| **The previous release's classes in the worker, in their own class loader** | Every worker serves both engines on all its chunks, so scheduling doesn't change at all |

## What was built

- A worker copies Spinecut's jars into its folder at each start (12 MB). Asking the operator for the old release's path was simpler, but it is a step to forget, and a container has no old image.
  The copies have checksums, since the JVM doesn't check a jar's, and a flipped bit in a class could be a wrong answer.
- A superstep's bytes already began with the engine's version. The worker reads it, and gives the task to that engine. Each engine still refuses the other's, so a slip in routing is an error.
- The boundary, `TaskEngine`, has only bytes, a mapped file and one exception. Groups hold objects of the engine, so the guest has its own store of them, and a fetch now names its engine.
- Libraries come from the host. Native codecs can be loaded by only one class loader.
- Workers go first, and coordinators second. Only the newer worker hosts the older engine, so nothing in 0.6.0 has to know the future, beyond that interface.
- Every call between nodes names its release, and one two releases away is refused.

A wrong guess: that the guest could share the host's open chunks. Their classes are part of the engine, so it opens the same mapping again, and goes without reading ahead.

## Checked

`check faults --roll` upgrades five workers and five catalog nodes under the checker's load. After each, every coordinator must answer a new query. Two runs, on five cores of an overloaded host:

| From, to | Faults while mixed | Queries answered | Checks of exactness | Violations |
|---|---|---|---|---|
| this build, its stand-in | none | 1,304 | 3,192 | 0 |
| a build with other numbers and another encoding of recipes, this one | flipped bits, a wipe, a pause, a kill | 3,168 | 7,871 | 0 |

With the kept jars deleted the run fails, as it should: once four workers are upgraded, an old coordinator gives only `CHUNK_UNAVAILABLE`.

Otherwise no client saw a mismatch of engines. The first run's replies to a query's PUT, in ms:

| | Replies | p50 | p99 |
|---|---|---|---|
| before | 204 | 582 | 3,766 |
| workers restart | 487 | 178 | 1,653 |
| catalog nodes restart | 717 | 139 | 2,686 |
| after | 532 | 71 | 802 |

These mostly show JVMs warming up on a busy host, and say nothing of the target of twice the calm p99. They leave out calls to a coordinator that was down, which went to another.
The longest time without an answer was 1.5 s. After SIGTERM a worker ended within 0.9 s, and a catalog node within 1.8 s.

## Found on the way

Two places took "another engine" to mean "an earlier one".

- Arrow downloads kept 0.4.0's form for any other engine's rows. So rows that 0.5.0 had answered changed their form with the upgrade to 0.6.0, as the next release's would have on a coordinator of this one. It now goes by the engine's number.
- Deleting stored rows tried the names of engines up to its own, and would have missed the next release's.

## Not done

- The stand-in has other numbers, but the same answers and stored formats. That the next release holds back its formats is a rule in `docs/internals/extending.md`, and its own code must keep it.
- If a release changes answers, a table's unstored rows expire on the other release's coordinators, even while one of its own still runs.
- The two engines have separate budgets for caches and groups. Only the guard on the real heap sees both.
- A stop doesn't drain: a worker's running tasks go to other copies, and a coordinator's clients to another.
- Waits through an upgrade of the busy hour, on separate machines, have not been measured.

## Taken out before it was released

0.6.0 was released from a commit without any of this, so it could first have served the step from 0.7.0 to 0.8.0. A tester then tried it against real builds.

| From, to | Seen |
|---|---|
| 0.6.0, this code, by the manual | Every query failed with `CHUNK_UNAVAILABLE` once a chunk's three workers were upgraded, while `status` said that all was well. 0.6.0 keeps no engine |
| this code, the same with the next numbers | It worked: 287 appends, 549 checked queries, no error at a retrying client, and a longest wait of 4 s |
| the same, with three workers added on the way | New chunks got all their copies on those, so old coordinators couldn't read an acknowledged document |
| 0.5.0 beside this code | The old node wasn't refused, since it sends no header, and 10 of 12 ingests got a final 500 |

| Option | Verdict |
|---|---|
| Keep it, and say that it begins with 0.7.0 | Two rows of the manual's table were false, and nothing but a rule held a new format back |
| Finish it: place copies by engine, hold formats back in code, drain at a stop | New work on a feature, in a round for bugs. No real pair of releases exists to test it on |
| **Take it out** | An upgrade stops every node, as in every release so far. About 1,400 lines go, with `check faults --roll` |

The code is in the history, at 085aed0b. The two fixes under "Found on the way" stay, as far as they concern earlier releases.
