# answers/10: `contains` was quadratic on repetitive values

**Found by** a model testing answers. `contains(@a, @b)` on one record of 3 MB, nearly all `a`, took 65 s.

**Cause.** `Needle` filters places by three of the word's bytes, and compares the whole word at each that is left. Here all were left.

**Fix.** It counts what it may have compared in vain. Past 64 bytes for each byte passed, it goes on with Knuth, Morris and Pratt's search.
A word of up to 64 bytes never gets there. `substring-before` and `substring-after` share the search.

**Cost.** One addition and comparison for each false candidate. It wasn't timed.

**Test.** `NeedleTest`.
