# Staying available on starved cores and bad disks

A 60 s catalog outage had been seen once and never reproduced. We read our consensus code and Ratis's for ways to stay
without a leader, and ran two fault checks and a test suite at once on 4 vCPUs of a shared AMD EPYC VM (family 26).

That run showed the likeliest cause. After a restart of all five, the log had seven lines of "Lost leadership" in 30 s,
with terms rising from 16 to 23. With fixed timeouts of 400 to 800 ms, replies came too late for each leader in turn.

## Timeouts

| Option | Result |
|---|---|
| Longer fixed timeouts | not tried here; an early probe with 1 to 2 s took 2.4 s to fail over, against a goal of 1.5 |
| Stretch both bounds with the delays seen | failed our test with slow calls, for a reason that we didn't find. Ratis also reads the lower bound twice when it draws a wait, and would throw if it rose in between |
| Stretch the upper bound at once, to four times the worst delay | `bench catalog`: a paused leader cost a median of 1,621 ms and at worst 3,017, against 914 and 1,171 with fixed timeouts. Each earlier pause or JVM start had stretched them |
| Stretch it by half at each step, toward three times the delay | the worst of five leader kills was 4,084 ms, and a paused leader cost the busy hour 3,628 |
| **The same for a leader, but for the others only after more than four recent campaigns** | one change of leader then runs on the usual timeouts, however slow the machine |

The delays are a voter's own late wake-ups, its calls' round trips, and the time that its votes take to sync. The bound
halves every 5 s. A unit test found that this decay cancelled the growth when each delay was 3 s long, so steps in a
row now build on the last peak.

Ratis has no setter for its timeouts, and `Timeouts` puts itself in by reflection. We considered long fixed timeouts
with a failure detector of our own, but Ratis lets an application force only the first election after a leader, so a
split vote would have waited for the long timer.

With every call held up for 850 ms, a leader is elected and commits (`LeaderTroubleTest`). The runs of `bench catalog`
below had 4 vCPUs, and the last two shared some with another cluster at a host load average near 70, as the pin's time
shows. They don't show that the last rule is faster: its five pauses come seconds apart, which counts as churn.

| First query after the fault, median and worst of 5, ms | pin | killed | paused |
|---|---|---|---|
| fixed timeouts | 6.3 | 1,179 and 1,308 | 914 and 1,171 |
| by steps | 9.7 | 1,355 and 4,084 | 1,182 and 1,780 |
| by steps, after churn | 13.6 | 1,275 and 3,001 | 956 and 4,227 |

In `bench busy-hour --size 100MB --seconds 40 --fault pause-leader` on the same vCPUs, the worst extra wait was 3,628 ms by steps
and 2,277 ms with the last rule, one run each. The second run's cores were less contended.

## Shorter waits

A follower sleeps for a whole random timeout and only then looks at how long the leader has been silent, so it notices after one to two timeouts. With 400 to 800 ms that was most of a second.
Followers now draw from 300 to 500 ms, while a leader keeps its 800 and the stretching. Each new term also began by writing and syncing 4 MB of zeros, now 256 KB. The two were measured together.

| On 8-vCPU VMs, one for each build; ms | Release | Now |
|---|---|---|
| `bench catalog --faults 6`: leader killed, median and worst | 928 and 1,068 | 550 and 661 |
| leader paused | 999 and 1,119 | 620 and 737 |
| `bench busy-hour --plain --size 20MB`, worst extra wait: leader killed, twice | 859, 766 | 771, 398 |
| leader paused, twice | 844, 1,239 | 865, 743 |
| coordinator killed; paused | 133; 618 | 15; 614 |

The release's VM was the slower, and the load was light. On another pair the medians were 798 and 837 against 648 and 802. The client's failover needed no change.

Ratis has one setting for how long a deposed leader sits out and for the pause after which a leader resigns. Our 1 s for the first made a leader resign after any pause of a second, whatever the stretched
timeouts said. The setting is now endless, and the sit-out is put in by reflection.

## A slow restart

One restart of a whole cluster on starved cores had taken 118 s, and we suspected the replay of the log. With eight nodes on two cores and a log of a few dozen entries, it took 120 s again.
The voters counted after 33 s; the coordinators then spent another 72 s in the part of their warm-up that came before listening. Replay is the smaller part: with no warm-up, on eight cores, a restart took 8.9 s with
16,000 entries to replay and 6.4 s with 4,000. Snapshots now come every 4,000 entries, not 20,000; the worst of 6,000 writes around them took 24 ms.

## Other holes

| Hole | Found by | Now |
|---|---|---|
| Ratis commits nothing that the leader hasn't synced, and a leader with a hung disk still sends heartbeats | reading | it resigns after 1 s. With `fsfreeze` on the leader's folder, a query took 1.4 to 1.6 s, three times |
| A candidate that fails to store its term never campaigns again | reading, then seen with full disks | the voter restarts its Ratis server |
| Any late call restarted the 10 s that four voters wait for the fifth | reading | only an arrival after 5 s of silence does |
| A voter with a full disk exited, and took its coordinator with it | known | it closes its log, and opens it when there is room |
| RocksDB reports a failed flush only at the next write, perhaps after room was made | filling all five disks: four voters exited as we freed them | one restart in ten minutes before the voter gives up. The same drill then answered 4 s after room was made |
| Raft's calls ran on virtual threads, which a coordinator in the same process can keep from running | reading; not measured | eight threads of their own |
| The thread that appends barrier entries also made calls with 5 s deadlines | reading | they are apart |

Still by design: with two disks lost, a restart of one of the other three needs an operator's word.
