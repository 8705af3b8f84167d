# groups/03: a JSON number within the limits became NaN as a group's key

**Found by** a model testing groups and exchanges.

**Symptom.** `distinct-values(//k)` gave NaN for 1.2345678901234567890123456789012345e-1000, and sorting took such keys as tied.

**Cause.** A key travels as text in plain notation, here 1,036 bytes, and was read again under the limit of 1,024 bytes for a numeral.

**Fix.** `Numbers.spell` gives a number that is too long in plain notation an exponent, in a form no longer than the document's can have been. Keys,
carried values and respelled numbers all use it, so arithmetic and comparisons work too. Lifting the limit in the two readers, the first idea, would
have mended only showing and sorting. A computed key beside JSON numbers that has no such form is `NOT_A_NUMBER`.

**Cost.** A comparison of lengths for each key that is read. `string()` of such a key has an exponent.

**Tests.** `ExamplesTest`, in `extremes.jsonl.xq`. On the last release three of the six cases fail.
