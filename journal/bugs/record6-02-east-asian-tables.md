# record6/02: a few East Asian characters are read unlike other programs read them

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

That left three sets unfixed. A second comparison added ICU4J 77.1, Node 20's `TextDecoder` (which is ICU), and `@exodus/bytes`, which implements the WHATWG Encoding Standard.
Codes that each reads unlike the standard:

| Label | ICU4J, wrong / refused | The JDK, as we used it | Now | Why not 0 |
|---|---|---|---|---|
| Shift_JIS | 3 / 1 | 7 / 2,726 | 6 / 1 | iconv and Python both write `〜‖−¢£¬` there, and browsers read `～∥－￠￡￢` |
| EUC-JP | 0 / 0 | 7 / 457 | 6 / 0 | the same six |
| Big5 | 5,059 / 33 | 263 / 4,886 | 0 / 121 | HKSCS's duplicates, control pictures and four combining pairs are refused |
| GBK | 101 / 0 | 1 / 1 | 0 / 0 | |
| GB2312 | 1,395 / 15,104 | 2 / 16,496 | 2 / 0 | both writers have `・―` |
| EUC-KR | 0 / 8,824 | 0 / 8,822 | 0 / 0 | |
| cp874 | 4 / 32 | 1 / 31 | 0 / 23 | unassigned bytes, which browsers pass as controls |

The guess that ICU4J would agree with the standard was wrong, and it is 18 MB. The standard alone would have changed `〜`, which is common in Japanese, in every file that iconv, Python or Java wrote.

**Fix.** `CorrectedCharset` takes the JDK's nearest set and corrects up to 23 listed codes. The rule: the standard, except where iconv and Python agree against it.
`cp874` and TIS-620 are windows-874 (load/04). Five IBM sets on which no two programs agree are refused.

**What it took besides.** Offsets were worked out by encoding the text again, but now `€` in GBK has codes of one and two bytes. So the splitter measures the source's own bytes.
Workers have only UTF-8, and count the shorter code, so an error's byte offset may be a little low there. Its line is exact.

**Cost.** In Big5, Python's own layout of kana (249 codes) and eleven signs now read as in a browser. Stored documents don't change.

**Why no fix is possible for those (k/16).** Both layouts of Big5 give a character for the same bytes under the same label. And a version keeps characters, not bytes: a stored `—` may have been misread, or have come from `&#x2014;` or a source in UTF-8.

**Tests.** `EncodingTest.knowsEncodingsByTheirUsualNames`, `aCharacterMayHaveCodesOfTwoLengths`. `readsBig5AsABrowserDoesWherePythonHasKana` has the codes that differ, which the manual lists as a limit.
