# clients5/02: `MacCyrillic` read other letters than `x-mac-cyrillic`

**Found by** a model testing the fix for [copies/04](copies-04-mac-encodings.md).

**How it showed.** `Ґ€` was stored as `¢¤`, and in `MacGreek` a `€` as a soft hyphen.

**Cause.** These names are aliases of the JDK's sets, which have Apple's tables from before the euro. Python writes the later tables under the same names, as Perl does for `MacCroatian`.

**Fix.** `MacCyrillic`, `MacGreek`, `MacIceland`, `MacCroatian` and `MacTurkish` have the later tables. The JDK's `x-Mac…` names keep the tables that Java writes, as do `MacUkraine` and `MacRomania`, which neither Python nor Perl knows.

**Cost.** A file that Java wrote under one of the five aliases reads differently in up to three rare characters, such as `€` for `¤`. Stored documents don't change.

**Left.** Every name of the JDK's single-byte sets was compared, byte by byte, with Python's codecs and glibc's iconv. They also disagree on IBM's 856, 868, 874, 922, 1006 and 1046, in one to 78 bytes. Those stay as the JDK has them. The multi-byte sets weren't compared.

**Test.** `EncodingTest.knowsEncodingsByTheirUsualNames`.
