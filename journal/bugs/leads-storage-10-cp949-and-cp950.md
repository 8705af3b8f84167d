# leads-storage/10: `cp949` and `cp950` were refused

**Found by** a model testing answers.

**How it showed.** `UNSUPPORTED_ENCODING`.

**Cause.** The JDK gives those names to IBM's sets, and Microsoft's weren't listed.

**Fix.** They are Microsoft's, and are read.

**Cost.** None.

**Test.** `EncodingTest.knowsEncodingsByTheirUsualNames`.
