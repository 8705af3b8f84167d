# Rows that were stored anew lost their namespaces

**Seen** in a trial, soon after `nest` and `query --into` were built. Of `<r><w xmlns:k="u"><c k:a="1"/></w></r>`, `//c` was stored with an unbound prefix. Elements of another document went under the root of the
request's own, where a prefix could mean something else, and if that was JSON they were stored as references without their subtrees.

**Cause.** Rows are read by `serialize`, which leaves out declarations, and only those of one root were copied.

**Fix.** One pass over the tiles' lists of names gathers every declaration of each XML document that is read, and the new root gets them all (`XmlRoot`). Where a prefix or the default has two meanings, the request was refused at first.
Now [`serialize` can declare them](k-10-three-things-are-left-out.md), so each row of such a source does. Where the default varies, a row without one gets `xmlns=""`, since `nest` may put it below a row that has one.

**Test.** `ClusterDerivationTest.namesKeepTheirNamespaces`, with the trial's cases, and `aPrefixMayHaveTwoMeanings`.
