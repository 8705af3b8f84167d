# joins/07: keys with many values took quadratic memory

**Found by** a model testing joins.

**How it showed.** Twenty papers of 3,000 authors each got `QUERY_OUT_OF_MEMORY`. So did two records that were joined on 3,000 authors and 3,000 references.

**Cause.** Two rows meet once for each value that they share. To tell the first meeting, each value carried the row's whole list. With two equalities, a row had a key for every combination.

**Fix.** A list of over 32 keys isn't carried (`Meetings`). That settles a join whose other side has one value. If such a row meets one with several, the query runs again with careful pairs, and groups those meetings by their two rows.
In that plan, a row with too many combinations meets others by one equality at a time, and a pair needs a meeting by each (`KeyLists`). Equalities that have one value on every row stay in each key.

Grouping all meetings would need no second run, but would cost every join on a few tags an exchange of its pairs.

**Cost.** That second run. Its work follows the meetings, which for such wide rows include those by only one of the equalities. While a query looks for the source of an error in a third step, it still makes every combination of the first two.

**Tests.** `QuadraticWorkTest`. The random joins lower both thresholds.

**The finder's script is wrong in one figure.** It wants 2 pairs of its two records, each with itself. But their random lists share 133 authors and 157 references, as sets in Python show with the script's seed, so there are 4, which the engine gives. The script exits 1 for that alone.
Another model confirmed the 4.
