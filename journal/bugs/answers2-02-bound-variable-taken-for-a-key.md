# answers2/02: `order by $date` was refused on JSON that has a key `$date`

**Found by** a model testing answers. MongoDB's exports have such keys.

**Cause.** The check for `_/$ref`, which reads as a variable where a key is meant, also ran on whole conditions and sort keys. The fix for answers/09 had exempted only parameters.

**Fix.** Only a step is checked, as the manual says. A variable that isn't bound is still an error that names the key.

**Cost.** `let $ref := 1 return _[$ref]` is now a position, with no hint.

**Test.** `MisreadingTest.aSoundQueryIsAnswered`.
