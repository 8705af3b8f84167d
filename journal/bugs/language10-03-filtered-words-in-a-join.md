# language10/03: filtered words on a join's pairs overflowed the stack

**Found by** a model testing the language.

**How it showed.** A `some` over `tokenize($g/t)[. != 'b']`, bound before a join and used on its pairs, got 500.

**Cause.** `PairedNodes.bind` carried the words along the join, which gave the same value again, for ever.

**Fix.** It no longer carries them, which left the query refused. Filtered words weren't known as words, so their test never became a join inside their node. They are now (`OuterWords`).
A `some`, an `every` or a predicate without an equality goes through the pairs of the rows and the words.

**Cost.** Those pairs are listed, within the limit on pairs.

**Tests.** `OpenRefusalsTest.filteredWordsAreTestedOnAJoinsPairs`, which replaces one that asserted the refusal, and `on-pairs` in `loops.grammar`.
