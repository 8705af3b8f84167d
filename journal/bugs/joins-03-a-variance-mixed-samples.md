# joins/03: the variance of a random sample mixed four samples

**Found** by a model testing joins.

**Seen:** `variance(/json/_[random() < 0.1]/x)` gave 30,592 on values from 1,000 to 1,009.

**Cause:** the parser copied the argument into a count and three sums, and each copy of `random()` then got its own number. The evaluator shares the parser, so it agreed.

**Fix:** `variance` and `stddev` are functions of the planner's library, which translate their argument once. `corr` becomes a function of one path to pairs. Calls of `random()` are numbered before any rewrite. The parser now rewrites none of these, and the evaluator computes them from deviations from the mean.

**Cost:** none expected. Samples in a query without these functions are what they were. A variance can now stand inside another, and its column has its name (user/05).

**Tests:** `statistics.jsonl.xq`, and the spellings with `random()` in `SpellingsAgainstSaxonTest`.
