# files/09: ISO-8859-10, ISO-8859-14 and `macintosh` were refused

**Found by** a model testing files.

**Symptom.** `UNSUPPORTED_ENCODING`, although the manual promised single-byte encodings that extend ASCII.

**Cause.** Names went straight to `Charset.forName`. The JDK lacks the first two, knows the Macintosh sets only by names of its own, and gives `cp932` to an IBM set.

**Fix.** `Encodings.named` has the usual names, and `TableCharset` the two tables, which were printed from Python's codecs. ICU has them too, but is over 10 MB for 192 characters.

**Cost.** None. Rarer sets that the JDK lacks, such as HP Roman-8, are still refused with a pointer to UTF-8, and the manual now says which are read.

**Test.** `EncodingTest.knowsEncodingsByTheirUsualNames`.
