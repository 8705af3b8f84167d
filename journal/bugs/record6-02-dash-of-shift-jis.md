# record6/02: a few East Asian characters are read unlike other programs read them (open, but for GBK)

**Found by** a model comparing the listed multi-byte encodings with glibc and Python.

**How it shows.** A file that `iconv -t Shift_JIS` wrote from `―` is stored with `—`, so a search for the first finds nothing.

| Declared | Bytes | Others read | The JDK's set of that name reads |
|---|---|---|---|
| Shift_JIS | 81 5C | U+2015 | U+2014 |
| EUC-JP | A1 BD | U+2015 | U+2014 |
| Big5 | A1 FE, A1 5A, A2 40 | U+FF0F, U+2574, U+FF3C | U+2571, U+FF3F, U+2572 |
| Big5 | A1 C3, A1 C5 | U+FFE3, U+02CD | nothing: the file is refused |
| GBK | A8 92 | U+2295 | U+2641 |

**Cause.** The JDK's tables follow other published mappings.

**What was tried.** Bytes become text by one call of a library's decoder, so the only fix is another charset for the name, and it must make no other character wrong.
Every sequence of one or two bytes, and EUC-JP's of three, was decoded by 25 sets of JDK 25, and by glibc's iconv, Python's codecs and Chromium's `TextDecoder`.

| For | Candidate | Mends it | Otherwise |
|---|---|---|---|
| GBK | **`GB18030`** | yes | 99 sequences change from private code points to what Chromium reads. glibc and Python refuse all 99 |
| GBK | `x-mswin-936` | yes | `€` at A2 E3 becomes a private code point |
| Shift_JIS | `x-PCK` | yes | It takes 845 sequences of Windows that are refused today, and misreads five: `￢` at EE F9 and FA 54 as `げ`, `∵` at FA 5B as `の`, and `￤` twice as `¦` |
| Shift_JIS | `windows-31j`, `x-MS932_0213` | yes | Six characters, `〜` and `−` among them, change to what Chromium reads, against glibc and Python |
| Shift_JIS | `x-SJIS_0213`, IBM's 942, 942C, 943 and 943C | no | |
| EUC-JP | `x-eucJP-Open`, `x-euc-jp-linux`, IBM's 33722 and 29626C | no | |
| Big5 | `x-windows-950` and its two HKSCS forms | yes | 260 characters that are read as Python reads them change. In `x-windows-950` the kana become private code points, as in glibc |
| Big5 | `Big5-HKSCS`, its form of 2001, `x-Big5-Solaris` | no | |
| Big5 | `x-IBM950` | yes | Six characters on which all three agree become wrong, and 267 change in all |

**Fixed for GBK,** which is now read as GB18030. **Not fixed** for the other three: each set that mends them breaks something else. `x-PCK` comes closest, but would store wrong letters from a file that is refused today.

**Cost.** Under the name GBK, a `♁` or one of those 99 private code points that Java wrote now reads as in a browser. GB18030's four-byte sequences are read, not refused, and an error names GB18030. Stored documents don't change.

**Tests.** `EncodingTest.knowsEncodingsByTheirUsualNames` has GBK. `theDashOfShiftJisIsTheOneThatIconvWrote` is expected to fail.
