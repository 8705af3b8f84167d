# The busy hour on 30 machines and on 240

## The questions

[The last runs](where-the-time-goes-with-cheap-builds.md) had three causes of their tail: keyed forms that no projection served, builds that took minutes, and dear scans. Each has been worked on, with sets 1 to 7, 9 and 10.

1. What is the p99 on set 11, which nobody has profiled, on 30 machines?
2. At the same 1 GB a core, is it within 1.5 times that on 240? One host can't say: its workers share their cores, and a call costs it a tenth of what it does between machines.

Working out the expected answers for 240 GB takes about 25 core-hours, so that is done beforehand, on machines of its own.

Before those, a shorter run on the seen set 10 asks whether builds are as quick between machines as on one host, and whether tasks are still hedged without cause.
