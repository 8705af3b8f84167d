# Rarer forms still passed over arrays

**Seen,** by a model that tested the first rule as a user. Each gave a plausible number:

| Form | Cause | Now |
|---|---|---|
| `(a \| b)[2]`, `(.//at)[2]` | they count many members, so no position on them was checked | refused where they have only one node, an array, as a path from the root already was |
| `*[name() = ('a', 'b')]/qty` | a step had one name at most, and the list's strings had become parameters | a step has a set of names, also from `or` |
| `line/qty` on `[[{"qty": 1}]]` | only the array's own items were looked at | four levels are, if the census has an item that is an array |
| `sum(/a/line/qty) + sum(/b/line/_/qty)` | any `line/_/qty` in the sum counted as the other half | only one whose path is written alike does |

Four levels hold GeoJSON's deepest shape. Any depth would take a scan for the nearest ancestor that is no item, and so a pass more.

**Test.** Eleven cases in `ArrayChecksTest`.
