# tables/02: empty cells paired in a join

**Found** by a model that joined people on a telephone number. Everybody without one was paired with all the others.

**Cause.** Between two nodes, a null was the empty string. The manual said so, and the reference evaluator agreed, so no random test could object.

**Fix.** Between two nodes a null is missing, so every comparison is false, as in XPath 3.1 and SQL. `string(a) = string(b)` pairs them. Beside a literal it is still `''`.

**Cost.** Changed answers, also for `!=` and `<`. Plans get smaller.

**Test.** `stock.csv` in `files.tsv`, and the random records and joins.
