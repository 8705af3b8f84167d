# k/24: a starved cluster seemed to need an operator (not reproduced)

**Found by** [a run of the fault checker](../independent-check.md) on cores that other programs used at a higher priority. Six requests didn't end in 150 s, and the cluster wasn't whole in 180 s.
Nobody had to act, and the same seed got past that round once the other programs had left.

**The attempt.** A default cluster of nine nodes served six readers and two writers. All nodes were then put on one core beside 150 busy loops, for 150 s.
They gave four answers, the catalog lost its leader three times, and every failure was retryable or a timeout. Once the loops had gone, all open requests ended in 2 s, and every coordinator showed a whole cluster in 4 s.
No worker had been called dead, no answer was wrong, and both acknowledged versions were right.

`spinecut check overload` also recovered by itself in each of three runs on three cores, with a machine killed meanwhile.

**Verdict.** A cluster without cores is slow, and recovers when it has them. That breaks no promise, so it is now among [the slow cases](../../docs/reference/slow-cases.md#slow-cases). The starving was one run, with no node killed, so the README still names it.
