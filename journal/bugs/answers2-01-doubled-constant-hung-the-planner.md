# answers2/01: a constant that doubles 40 times hung the planner

**Found by** a model testing answers.

**How it showed.** `let $a := 2 let $a := $a + $a … return $a > 5`, 560 characters, took a coordinator's core until a restart. Each retry of the ID took another.

**Cause.** A literal is an argument of a shared plan, so what is computed from it is a graph of `Constant`s. Two equal graphs were compared as trees, which here have 2^40 leaves.

**Fix.** `Constant.equals` compares each pair of parts once. We then doubled 30 other things in the same way: numbers of nodes and of groups, strings, conditions, sets of nodes and sequences.
Each was answered, or refused at once by a stated limit. `toString` has the same shape, but `explain` doesn't print such a constant. Cutting it short was tried and dropped: nothing needed it.

**Cost.** A small set for each comparison of two equal constants that aren't one object.

**Test.** `DoublingTest`.
