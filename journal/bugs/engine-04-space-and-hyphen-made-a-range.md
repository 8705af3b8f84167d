# engine/04: `[\s-_]` matched every digit and capital

**Found by** a model testing the engine. `tokenize('Order 66-Final_Copy', '[\s-_]+')` gave `rder`, `inal` and `opy`.

**Cause.** `\s` was pasted into the class as the text ` \t\n\r`, and `\r-_` is a range.

**Fix.** A class is parsed and no longer rewritten. A hyphen makes a range only after a single character.

**Cost.** A range that ends in a class, such as `[\t-\s]`, is now `BAD_PATTERN`, as it is in XPath.

**Tests.** `PatternsTest` and `PatternsAgainstSaxonTest`.
