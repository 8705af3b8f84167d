# The main job and its target

**The job.** An analyst submits one query against a stored document and waits for the exact answer. The
number is the p99 of that wait in a busy hour, on the worst shape, while a machine fails: 1 s at most, and
250 ms as the goal, with 1 GB of source for each core.

**Why that number.** Depth alone doesn't make a product. In the early probes, DuckDB with hand-tuned SQL
over a shredded table was right at 300 million levels, at 33 to 97 million nodes a second a core, and only
1 to 2 times slower on a chain. What an analyst lacks there is paths, folds, and more than one machine. So
we have to be indifferent to shape *and* several times faster, and stay so under faults.

**What follows from it.**

- A gigabyte of the plain shapes is about 70 million elements. For 250 ms, a core has 3.5 ns an element
  for the *slowest* class of query, queueing included. So the p99 belongs to the two-pass sums and the
  folds, not to path filters. We had sketched a bit-parallel kernel for the parent axis before doing
  this sum, and dropped it ([kernels](kernels.md)).
- A failure detector takes seconds, so nothing may wait for one ([hedging](hedging.md)).
- A refusal counts as an infinite wait, and no text is asked twice, so neither shedding load nor a result
  cache can improve the figure.

**A wrong guess.** We expected the deep shapes to be the worst case. The first matrix of classes by shape
showed XML chains level with balanced trees or faster, and *JSON* three to ten times slower than XML a byte,
because every field is a row and every filter a scan. The worst shape is a format.
