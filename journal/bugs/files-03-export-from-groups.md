# files/03: `export --path` refused queries that pick elements from groups

**Found by** a model testing real files.

**Symptom.** `for $r in /json/_ group by $id := $r/id return $r[1]` ran as a query, but its export got `UNSUPPORTED`, under text that the user never
wrote.

**Cause.** The export pasted the query into `(…)/.`, and the nodes of a grouped sequence couldn't be made a set.

**Fix.** `NodeSets.ofAllRows` follows the kept groups to their members, so any path can go on from such a sequence. The export wraps the parsed query
and not its text, so errors quote what was written.

**Cost.** None.

**Tests.** `SubtreesTest.exportsTheElementsThatGroupsPick` and `anErrorQuotesTheQueryAsWritten`.
