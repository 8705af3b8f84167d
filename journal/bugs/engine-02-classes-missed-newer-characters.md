# engine/02: `\w`, `\W` and `\p{…}` missed every character since Unicode 6

**Found by** a model testing the engine. `😀` and `₽` matched neither `\w` nor `\W`, nor did 35,313 characters in all.

**Cause.** RE2/J's tables are those of Unicode 6.0, and `\W` was written as a list of categories that left out unassigned characters.

**Fix.** `CharacterSets` asks the JDK, as `lower-case` does, and each capital escape is the negation of its small one. It costs nothing.

**Tests.** `PatternsTest`, which also tries every character of the first two planes. The random queries had five patterns and no class.
`PatternsAgainstSaxonTest` now draws patterns, and holds the engine against the evaluator and Saxon in every use.

The evaluator had its own mistakes: Java's `\s`, `\d` and folding of categories, and no `replace`. It now writes every token out for Java's
matcher. In 6,000 cases it never differed from the engine. Saxon-HE 13.1 differed from both in 20. They fell into four
kinds, in which we read the standard against it, and that the test lists and leaves to the evaluator alone.
