# language10/03: filtered words on a join's pairs overflowed the stack

**Found by** a model testing the language.

**How it showed.** A `some` over `tokenize($g/t)[. != 'b']`, bound before a join and used on its pairs, got 500.

**Cause.** `PairedNodes.bind` carried the words along the join, which gave the same value again, for ever.

**Fix.** It no longer carries them. The query is refused with `UNSUPPORTED`; with the filter in the condition it is answered. Answering it as written wasn't tried.

**Test.** `OpenRefusalsTest`.
