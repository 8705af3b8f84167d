# Projections: a path from a look-up's matches found nothing

**Found by** the random correlated joins, before any release had projections.

**Cause.** `B[k = $a/k][n <= $a/n]/id` was read as the rows `B/id`, with conditions on their ancestor. The look-up's key was then a column that rows take along, which the source's rows lack. So the projection that was wanted had no keys, and every count was 0.

**Fix.** Such a column is no look-up's key. The path is read as a look-up and a step.

**Test.** `correlated`, in `ProjectionsTest`.
