# copies/04: the newly accepted `x-mac-*` encodings stored other characters

**Found by** a model testing the fix for [files/09](files-09-single-byte-encodings.md), which caused it.

**Symptom.** `Ґанок ґрунт 5 €` in `x-mac-cyrillic` was stored as `¢анок ∂рунт 5 ¤`.

**Cause.** I mapped the usual names to the JDK's sets and tested two letters. Those sets have Apple's tables from before the euro, and today's encoders write the later ones.

**Fix.** `TableCharset` has the later tables of six sets, printed from Python's codecs. The JDK's Roman and Central European sets were compared with Python's byte by byte. Other `x-mac-*` names are refused again, as I had not checked them.

**Cost.** A file that was written with an older table gets `€` for `¤`, as in a browser. The JDK's own names, such as `x-MacCyrillic`, still give the older tables.

**Test.** `EncodingTest.knowsEncodingsByTheirUsualNames`.
