# The busy hour under constant failure

## The question for many machines

Does the busy hour's p99 stay within twice its calm value when a rack is cut off, through a rolling restart, and while a machine is lost every 30 s beside a slow disk and a lossy link?
One host can't say: there a lost worker gives its cores to the others, a new JVM compiles on theirs, and a dead process resets its connections where a dead machine is silent.
The smallest cluster that has racks to spare and machines to lose is 30 workers in five racks.

## The runs

30 one-core VMs of 4 GB, about 3 ms apart, and five catalog machines of 2 cores. `bench busy-hour --size 10GB --seconds 600 --no-reingest`, seed 11: a third of the target's data a core, and no ingest.
All 2,493 answers of each run were right, and none was refused. Each build ran once, on the same VMs, and found the placements as the last had left them.

| Second | Fault |
|---|---|
| 210 to 270 | a rack of six is cut off |
| 310 to 435 | one disk has 100 IOPS and 10 MiB/s, and one link loses 5% of its packets. Four machines, each in another rack, are cut off 30 s apart, and all come back at the end |
| from 470 | a worker is restarted every 5 s, rack by rack, without waiting until it is warm as the manual asks. A warm-up took 68 to 110 s, so soon half of the cluster is warming. The run ends after 26 of them |

The second run's faults came 17 s later. The p99 in ms without text searches, of 290 to 730 queries each, and in brackets its ratio to the calm one:

| Build | Calm | The rack, and 20 s after | The losses, likewise | The first 112 s of restarts |
|---|---|---|---|---|
| fa90d114 | 155 | 228 (1.5) | 170 (1.1) | **4,165 (27)** |
| [one policy](hedging.md#one-policy), the oldest warming copy, the [wait for a reboot](healer-cost.md#reboots-and-the-pace-of-filling), and a rate of repair by all workers ÷ receivers | 201 | 205 (1.0) | **403 (2.0)** | **751 (3.7)** |
| the rate by the senders' cores; warming workers help each other; another curve for their age | 183 | 171 (0.9) | 254 (1.4) | 348 (1.9) |

In the last run, all 130 s of restarts have 367 (2.0), and the last 75 of them **492 (2.7)**. So the target is met for the rack and the losses, and not once half of the cluster is warming.
While only two racks had been restarted, the p99 was 114 to 169 in all three builds. The calm p99 is higher in the later runs, which began just after a restart of every node; the calm medians were 36, 37 and 38.
The rules for [cold copies](hedging.md#cold-disks) were changed after these runs.

## What they showed

- **The stall came from the youngest process.** As soon as some group had three warming copies, all counted as equally slow, so a JVM of ten seconds got two tasks and took 1 to 5 s over them. One that had been warming for 40 s took tens of ms.
  A warming worker's slowness now falls with its age. What is left is the slowest VMs, whose warm-ups are longest.
- **We made the losses worse.** Without the wait for a reboot, each loss was repaired before the next. With it, a few groups are down to one copy, and their one holder has both their tasks and the copying. Our first rate counted every worker as a sender, and
  let a few receivers ask several times the limit of one core. It now counts the real ones. The worst waits, of 0.6 s, are still those seconds: a sender doesn't give way to its queries, since the same call serves manifests and exports.
- A rack that comes back delays a grouping or two by 0.2 to 0.3 s, we suppose while workers connect to each other again.

## Left

- Not run: a rolling restart that waits for each rack, restarts of coordinators, an ingest beside the faults, and losses that go on past the five minutes, so that whole machines are copied meanwhile.
- The filling of a new worker at the higher rate was not timed, nor its effect on queries.
- Senders didn't give way in repairs. [They do since](240-machines.md#growing).
