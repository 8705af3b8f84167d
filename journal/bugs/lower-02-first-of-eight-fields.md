# answers4/01: a function of the first of eight fields was refused

**Found by** a model testing the answers.

**How it showed.** `string((f0, … f7)[1])`, and `upper-case` of an `if` with seven branches, got `QUERY_TOO_COMPLEX`. The last release took about 30 fields.

**Cause.** The fix of answers/08 chains a `Remote` for each alternative. `here()` and `present()` of a link each called both on the next, so planning was exponential.

**Fix.** `here()` brings each link once. That alone took 28 fields and 16 nested choices, still fewer than the release, since each function is planned for each link.
So a chain has at most eight links, as that of an `if` of strings has, and the other alternatives are brought to the row as in the release.
A search for the longest accepted length of 28 forms found none shorter than the release's: about 130 fields, and 50 branches.

**Cost.** Past eight alternatives, one that is over 256 KiB may be `STRING_TOO_LONG`, as all were in the release.

**Tests.** `LongConditionsTest.aFunctionTakesTheFirstOfManyFields`, and the random `LongSeriesTest`.
