# k/80: CSV headed an empty list of nodes with `node`

**Found** by a model testing the clients. A full list has six columns, so a script that read one of them failed when nothing matched.

**Cause.** Only the rows said that a table lists nodes.

**Fix.** A table with no rows and the one column `node` gets the six. It costs nothing.

**Left.** So does an empty table whose one column was given that name, as by `[$r/node]`. A page of mixed items still takes its columns from its own rows. Both need the answer to say whether it may list nodes.
A stored table could say so, but the command line has only a page. To ask for the table would run every empty list of nodes twice, so the page needs a new member, which wasn't built. That fix is left to try.

**Test.** `TablesTest.anEmptyListOfNodesIsHeadedAsAFullOne`. `TableHeadingsTest.evenWithoutRows` is expected to fail.
