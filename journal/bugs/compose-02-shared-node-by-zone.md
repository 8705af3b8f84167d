# compose/02: in a group by date, a shared node counted once for each time zone

**Found by** a model testing composed queries against Saxon.

**Symptom.** Three posts of one thread, at one instant written in three zones: `count($p/..)` was 3.

**Cause.** `withoutOverlap` told groups apart by their keys as written, while groups are formed on instants.

**Fix.** It compares instants. The other users of `memberKeys()` were read, and all convert.

**Cost.** None.

**Tests.** `ExamplesTest`, in `composed.xml.xq`. On the last release the case gives 3, 3, 21, 5.
