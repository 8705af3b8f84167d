# engine/03: the flags `m` and `i` followed RE2 where XPath differs

**Found by** a model testing the engine. With `m`, `^$` matched any text that ends in a newline. With `i`, `\p{Lu}` matched small letters.

**Cause.** The automaton was written to agree with RE2/J, and tested against nothing else.

**Fix.** No line starts after a final newline, in either direction of reading. Only characters and ranges heed `i`. It costs nothing.

The standard also says that with `m`, `$` doesn't match after a final newline. Saxon matches there, as other dialects do, and `\s+$` is written to
take that newline. So that stays, as a listed departure.

**Tests.** `PatternsTest.matches` and `PatternsAgainstSaxonTest`.
