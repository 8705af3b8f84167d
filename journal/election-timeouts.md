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
