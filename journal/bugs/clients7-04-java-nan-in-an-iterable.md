# clients7/04: Java sent an infinity in an `Iterable` as a string

**Found by** a model trying to break the fix of operator4/03.

**How it showed.** A comparison with such a parameter was answered, as one with the string "Infinity". In a `List` it was a `BAD_PARAMETER`.

**Cause.** The check looked into collections, but the JSON writer takes any `Iterable` for a list.

**Fix.** An iterable is copied to a list, which is checked and sent. Checking it in place would have used up one that can be read only once.

**Cost.** One copy of each list.

**Tests.** `ParameterValuesTest.aValueThatWouldArriveAsAStringIsNeverSent` and `anIterableThatCanBeReadOnlyOnceLosesNoItem`.
