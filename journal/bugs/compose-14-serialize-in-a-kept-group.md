# compose/14: `serialize` took the members of dropped groups for enclosing elements

**Found by** a model reading the compiler, while it mended the other composed queries.

**Symptom.** `for $e in //* group by $n := name($e) where $n = 'post' return count($e/serialize(.))` gave `NESTED_SUBTREES`.

**Cause.** It looked for nesting among the wanted rows, which are all members: the mistake of [groups/06](groups-06-where-after-group-by.md).

**Fix.** It takes the live rows.

**Cost.** A look-up of the kept groups.

**Tests.** `ExamplesTest`, in `composed.xml.xq`.
