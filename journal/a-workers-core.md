# Where a worker's core goes

## The questions, which only real machines answer

On [30 workers of one core](the-main-number-unseen.md) the busy hour's forms cost several times their task time in one warm process, and the cluster was saturated.

1. What takes the rest of a worker's core? One host can't say: its workers share a page cache that holds everything, and it has no network and no disk waits. 30 machines are the target's size, and the smallest with its data a worker and its calls a query.
2. Does any form get slower on 240 machines, and does growing from 30 stall queries? [The shuffle](one-shuffle.md) has only been counted at that size, never timed.
