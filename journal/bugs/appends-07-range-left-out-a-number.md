# appends/07: `describe`'s range left out an appended number

**Found** by a model testing appends. After `900` was appended to an empty element, the maximum was still 5.

**Cause.** The text lay in another chunk than its element, so no census had it as that element's value. The seam corrected the counts, but not the range.

**Fix.** `Census.recountValue` takes the number into the range. It costs nothing.

**Test.** `CensusTest.aValueThatAnAppendCompletesIsInTheRange`.
