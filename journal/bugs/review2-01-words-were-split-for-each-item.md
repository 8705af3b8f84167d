# review2/01: a text was split again for each item of a loop

**Found by** a model reviewing the design.

**How it showed.** `for $x at $i in $w where $i < count($w)` on a million words looked like a hang. So did `$w[last()]`, and `$x = tokenize($p/t)` in a loop over an array.

**Cause.** The text was carried to the inner rows, and split on each.

**Fix.** `Words` keeps the route to its text, works there and carries the result. A call on words that needs nothing of the loop is made outside it (`OuterWords`).
For a comparison with each item, a text of over 4 KiB has its words sorted once (`SortedWords`). A look-up by owner and word was considered, but costs short texts an exchange.

`count($w[. = $x])` and `some $y in $w satisfies $y = $x` filled the heap in the same way. They are now [joins inside the node](joins-09-a-join-inside-a-node.md).

**Cost.** Those two take an exchange.

**Still open** (shared texts). `contains($p/t, $x)` searches the whole text for each item: 15,000 items and 105 KB took 1.6 s. That needs an index of the text's suffixes, which wasn't tried.
A model testing the fix found two more (queries10/09). `$w[$i]` in a loop over children is now looked up. A test of the words on a join's pairs still carries the text to each pair.

**Tests.** `QuadraticWorkTest` counts how often the text is read. `of-words` in `loops.grammar`.
