# A null beside a key passed for one key

**Found by** a tester: with a list `["x", null]` under the key `tags/_`, a distinct count was one too high, and a `group by` lost `MORE_THAN_ONE`. A repeated member did the same.

**Cause.** A build relies on its sort to refuse several keys, but nulls are filtered out before that.

**Fix.** Where the key has any null, the survey checks that no row has two nodes.

**Test.** `DirtyProjectionsTest.aNullBesideAKeyIsASecondKey`.

**Cost.** One more pass in the build of a key that has nulls.
