# errors/02: five joins of a long random run differed in their errors (open)

**Found by** 10,000 random joins from seed 700000, on cc76145c. Where both sides gave an answer, none differed.

**How it shows.**
- Seed 700113: a first `where` compares `"x"` with a number, and a second drops the pair. The evaluator raises `NOT_A_NUMBER`, and the engine gives the sum of no pairs.
- Seed 700440: both raise that error, but the engine names a later node.
- Seeds 700066, 700327 and 700401: `//_[s][k = $a/k][1]` is accepted, and then refused on a document whose matches have several parents. The message gives a rewrite.

**Cause.** Not traced. In the first two, the join probably uses all its equalities before the other conditions.

**The missed error is no bug,** since the standard lets a processor skip a value that the answer doesn't need. The refusal is open, and no fix was tried.

**Tests.** Two in `ErrorPlacesTest`. That of the refusal is expected to fail. Seed 700440 has none.
