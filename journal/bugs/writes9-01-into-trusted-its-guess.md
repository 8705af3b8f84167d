# writes9/01: `--into` refused the keys of a `group by`

**Found by** a model testing the fix of [appends/06](appends-06-an-empty-answer-changed-the-format.md), which caused it. It was never released.

**How it showed.** `for $a in //author group by $a return $a` got `TYPE_ERROR`, and a JSON query that returns `$x/o/..` got `UNSUPPORTED`.

**Cause.** `ListedItems` didn't know that a group's key or a declared type makes a value of an element, and its guess was trusted. A list was also run again though it had been stored whole.

**Fix.** Both rules are added. A first row, if there is one, overrules the guess. A list runs again only if its column may have described a node.

**Cost.** The run for the first row is back for XML, as in 0.4.0.

**Test.** `ClusterIntoTest`, with and without rows.
