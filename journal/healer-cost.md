# The healer at full size

The healer compares every disk with the catalog on each pass, which is why one mechanism serves every kind of loss. At
full size that is 320,000 groups and 960,000 holdings every 5 s. On 1,000 real workers with far less data, its pass was
already the coordinator's largest cost, a whole core.

`./spinecut bench healer` runs the real healer and catalog state over disks that are lists: 1,000 workers, and 40
versions of 32,000 chunks. The first healer had used 166 s of CPU on it, with a 5 GB heap, without finishing eight
passes, when we stopped it.

| Cost | Change |
|---|---|
| A record for each holding, received and indexed twice | The healer sends each worker the fingerprint that it expects for each version. The worker lists only the versions that differ |
| Streams and builders for each healthy group | A group whose three holders are as expected is passed over after a few look-ups |
| With one underused worker, a search of all workers for each group | Only workers that have no move yet in this pass count as underused |
| 256 repairs at once, each loading its version's manifest if it wasn't cached (read from the code) | File lists are made first, a version at a time |

On a shared AMD EPYC VM (family 26), with the catalog's state machine included:

| A pass | CPU ms | MB allocated | KB received | groups copied |
|---|---|---|---|---|
| at rest | 341 | 216 | 1,338 | 0 |
| a worker is lost | 945 | 767 | 1,337 | 960 |
| a worker is added | 322 | 324 | 1,337 | 1 |

We considered having workers send only what changed since the last survey. The healer would then keep all 960,000
records, and a lost reply or a rolled-back disk would need a protocol of its own. A fingerprint is worked out from the
listing each time, so nothing is remembered on either side.

The benchmark first showed 1,000 moves in every pass at rest. That was its own doing: beside 2 KB chunks, a manifest
outweighed whole workers.

## Small groups, one at a time

In one fault run a drain of 1,098 files missed the check's three minutes. Nothing hung: with 16 KB chunks, on cores that were oversubscribed about twelvefold, one worker took two or three groups a second, each waiting for the
calls and syncs of the last. The rate limit, which was meant to set the pace, was never reached.

A worker now takes up to eight equally urgent groups at once, as long as they fit into a second at its rate. They share that rate by their bytes, so they end together and the limit holds. Groups of real size still go alone.
In the simulation, a drain of 42 files took 320 ms in place of 453, with its surveys and deletions. The two weren't timed in turn on real processes. A throttle that all of a worker's fills share would need no batches,
but the worker would have to know which of them are rebalancing.

## Reboots, and the pace of filling

A worker that was away for 20 s had all its groups copied, which at full size is 180 GB for every reboot. The wait is now five minutes while two copies are in sight. Every other wait is as it was.
A worker that is back is called alive a moment before it can list its disk, and that moment would have marked all its copies as damaged, so its silence is counted afresh.

The price is that two absences overlap more often, and the groups that they share are down to one copy for 5 s and the time to copy them. [On real machines](constant-failure.md) that case set the p99.

That wait was first the same for any worker. Two outside fault scripts, which kill a worker that has a few MB and allow 100 s for the repair, then stopped at that step. They had a point: five minutes at two copies bought nothing there.
So a worker with under 1 GiB, which is ten seconds of one sending core, is awaited for 20 s as before. `RebootTest` keeps its assertions, with that limit lowered so that its sample counts as large. The effect on waits under constant failure wasn't measured.

A new worker got one group a pass, at 50 MiB/s. It now gets up to 64, and the rate is what the senders' cores can spare: 100 MiB/s each, shared among the receivers. One new worker among many may take 800 MiB/s,
and 210 that join 30 one-core workers get 7 MiB/s each, where they used to ask for 350 of each sender.

With 64 moves the new worker stayed a candidate for the whole pass, and each group searched all 500 workers: `bench healer` didn't end in two minutes. Only workers that are far below another are searched now.

`bench healer --workers 500 --documents 40 --chunks 64000`, one run on a busy host. Passes are 5 s apart at rest.

| A pass | CPU ms | KB received | groups copied |
|---|---|---|---|
| at rest | 132 | 669 | 0 |
| ten workers are rebooting | 391 | 656 | 0 |
| a worker is lost, and 40 manifests are loaded | 1,487 | 53,818 | 960 |
| a worker is added | 163 | 668 | 64 |

Heartbeats were not changed or timed. A coordinator sends at most 500 pings a second.
