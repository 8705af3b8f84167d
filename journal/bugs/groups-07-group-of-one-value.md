# groups/07: grouping a single value gave a member for each node of the document

**Found by** a model testing groups and exchanges.

**Symptom.** `for $v in 5 group by $k := 1 return $v` gave as many rows as the document has.

**Cause.** One value is bound in a context of one row, whose masks are constants. Its members were ordered by their position in the document. That key
drew each sink onto the document's rows, where the constant mask holds everywhere.

**Fix.** Before grouping, a single tuple moves to the document node (`Context.onRows`), so that it has a real row. An empty `naturalOrder()` in a
single focus, the first idea, isn't enough: the members' own focus is never single, so `withoutOverlap` and `isInDocument` would still go wrong.

**Cost.** A pass over the document's root, for such queries only.

**Tests.** `ExamplesTest`, in `composed.xml.xq`. On the last release the three cases under "A single value is one member" give seven.
