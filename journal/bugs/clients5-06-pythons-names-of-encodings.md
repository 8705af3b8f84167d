# clients5/06: `latin-1` and `utf_8` were unknown encodings

**Found by** a model testing files as users save them.

**How it showed.** Python's XML writers declare the name as it was given to them, and such a file was refused.

**Cause.** The JDK lacks these spellings.

**Fix.** `Encodings.named` knows `latin-1`, `latin_1` and `utf_8`.

**Cost.** None.

**Test.** `EncodingTest.knowsEncodingsByTheirUsualNames`.
