# compose/07: guards didn't reach the members of nested groups

**Found by** a model testing composed queries against Saxon.

**Symptom.** After two `group by`, `if ($k = 'price') then max($r/@v) else ()` failed with `NOT_A_NUMBER` on a label.

**Cause.** Entering the members made them live if their group was *wanted*. One level down that is the same as live. Two levels down the guard is only
in `live`, and was lost.

**Fix.** `Groups.membersOf` takes a mask: `enter` gives it the live groups, and `reach` the wanted ones.

**Cost.** A look-up of the live groups, only where the members have a check that the census leaves in.

**Tests.** `ExamplesTest`, in `composed.xml.xq`. On the last release the three guarded cases give `NOT_A_NUMBER`.
