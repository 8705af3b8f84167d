# queries2/02: an inherited attribute with a default can't be listed inside a `for` (open)

**Found by** a model trying to break the second fix for compose/12, which caused it.

**How it shows.** `for $t in /f/t return data($t/p/(@lang, ../@lang, '?')[1])` is `UNSUPPORTED`, with a message about "one kind of thing" that fits nothing in the query.
The release answers it, but in the order of the `p` and with a shared attribute once for each, where XPath has a set. `!` in place of the last `/` gives that list.

**Cause,** by reading. `MixedSteps` gives a choice between the set and the list for each `$t`. The set's nodes are shared, and so are listed as parts, and a table can't mix parts with nodes' rows.

**Not attempted yet.** The fix for compose/12 stays, since the bug that it ended was a wrong answer. `MixedSteps.ofMembers` sorts and thins a group's list in place of a union, and the same should serve a node's list.

**Test.** `MixedStepsTest.anInheritedAttributeIsListedForEachNode`, expected to fail.
