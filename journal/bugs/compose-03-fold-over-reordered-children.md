# compose/03: inside a fold, children lost their order and their repeats

**Found by** a model testing composed queries against Saxon.

**Symptom.** `for $c at $i in reverse($n/*) where $i = 1 return local:f($c)` took the first child. `($n/*, $n/a)` took each `a` once.

**Cause.** A recursion read the source of every loop as a set of nodes.

**Fix.** `Loop` maps the source with the ordinary `Mapping`, which knows the position in any sequence, and totals over the shape that comes back. A
set is still used where nothing can tell, since it takes one total. A child that is summed twice now meets the rule against that, and gets
`NOT_A_FOLD`.

A node's own sorted sequence had no positions, outside folds either. It now counts the keys before each item in the parent's set
(`OwnOrder.itemsBefore`). The first version refused that case all the same: for the empty sequence the body is read in a context of one row, where a
sort is a table. A node given twice as an argument is now `MORE_THAN_ONE`.

**Cost.** Numbering sorted children takes an object for each, and fails with `TOO_MANY_ITEMS` past 4,096 of them. A numbered list of paths takes a
total for each.

**Tests.** `ExamplesTest`, in `folds.xml.xq`. On the last release seven of the first eight cases fail.
