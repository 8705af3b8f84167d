# engine/05, stress/02: `replace` and `tokenize` were quadratic, and outlived a cancel

**Found by** two models, one testing the engine and one testing overload. `replace(., '<([^>]*)>|<', '$1')` took 13 s on 32,000 characters of `< < <`.
Cancelled tasks went on for minutes, and kept other users waiting.

**Cause.** Each search was linear, but read to the end of the value to rule out the preferred alternative, took the short one, and left the next
search to read it all again. Tasks looked for a cancel only between tiles.

**Fix.** `Prospects` reads the value once, backward, and notes for each offset the instructions that can still reach a match. `Tracer` then walks
forward along the preferred live way, so it never fails or reads ahead. A set for every offset could take gigabytes for a large pattern, so one block's are
held, and later blocks are read a second time from checkpoints. This replaced both the forward search for a match's end and the backward one for its start.

Remembering failed pairs of state and offset would also be linear, but it finds no groups, and its memory has no such bound. A limit on work would have refused valid queries.

Linear can still be long, at thousands of instructions for each character. So the automata poll `Cancellation` when they make a state, and the tracer as it goes.
Work on the coordinator, such as a pattern on a parameter, doesn't hear a cancel.

`upper-case` and `lower-case` had the same fault inside the JDK, for `ß`, `İ` and `Σ`. `LetterCase` avoids it, and decides the final sigma by Unicode's rule.
That differs from the JDK's in `ΑΣ-Β`. We first took Saxon's differences as support for that rule, but it has no final sigma at all.

**Cost.** A value with a match is now read whole, even for its first word. One character, a run of one class and a plain word keep their own ways.
In single runs of `eval` on 160 MB of words, on a busy machine, `replace(., ',\s*', '')` went from 8.9 CPU seconds to 11.0, and
`replace(., '(\w+), (\w+)', '$2 $1')` from 34.4 to 10.8. About 8 of each are the ingest.

**Tests.** `PatternsTest.allMatchesTakeLinearTime` and `aCancelIsHeardWithinOneValue`, `RegexesTest.longTextsAreTracedInBlocks`, `TextChangesTest.caseChangesInLinearTime`.
