# record6/02: a few East Asian characters are read unlike other programs read them (open)

**Found by** a model comparing the listed multi-byte encodings with glibc and Python.

**How it shows.** A file that `iconv -t Shift_JIS` wrote from `―` is stored with `—`, so a search for the first finds nothing.

| Declared | Bytes | Others read | Spinecut stores |
|---|---|---|---|
| Shift_JIS | 81 5C | U+2015 | U+2014 |
| EUC-JP | A1 BD | U+2015 | U+2014 |
| Big5 | A1 FE, A1 5A, A2 40 | U+FF0F, U+2574, U+FF3C | U+2571, U+FF3F, U+2572 |
| GBK | A8 92 | U+2295 | U+2641 |

**Cause.** The JDK's tables follow other published mappings.

**Not fixed,** and not tried, for want of time. A change would also alter files that Java wrote under these names.

**Test.** `EncodingTest.theDashOfShiftJisIsTheOneThatIconvWrote` is expected to fail.
