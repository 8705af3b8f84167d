# review2/01: a text was split again for each item of a loop

**Found by** a model reviewing the design.

**How it showed.** `for $x at $i in $w where $i < count($w)` on a million words looked like a hang. So did `$w[last()]`, and `$x = tokenize($p/t)` in a loop over an array.

**Cause.** The text was carried to the inner rows, and split on each.

**Fix.** `Words` keeps the route to its text, works there and carries the result. A call on words that needs nothing of the loop is made outside it (`OuterWords`).
For a comparison with each item, a text of over 4 KiB has its words sorted once (`SortedWords`). A look-up by owner and word was considered, but costs short texts an exchange.

`count($w[. = $x])` and `some $y in $w satisfies $y = $x` filled the heap in the same way. They are now [joins inside the node](joins-09-a-join-inside-a-node.md).

**Cost.** Those two take an exchange.

**Shared texts** (queries10/09, found by a model testing the fix). `$w[$i]` in a loop over children is now looked up. A test of words on a join's pairs copied the text to each pair: past 4 KiB, `=` now looks the value up by owner and word, and other relations get the least and greatest word. That takes an exchange.
`contains($p/t, $x)` searched the whole text for each item: 15,000 items and 105 KB took 1.6 s. Where 256 rows of a tile share such a text, it is read once for all of them (`SharedSearches`). An index of the text's suffixes would pay off only after thousands of rows. Neither was timed.

**Still open.** `substring-before`, `substring-after`, `substring` and `concat` of a shared text read it for each item, and a function of it on a join's pairs copies it. Each would need a form of its own, and none was written.

**Tests.** `QuadraticWorkTest` counts how often the text is read. `of-words` in `loops.grammar`.
