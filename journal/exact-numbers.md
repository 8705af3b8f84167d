# Exact numbers

**The problem.** An answer may not depend on where a document was cut, and a sum of doubles does. A million amounts in cents,
added in 1, 2, 4 and so on up to 128 parts, gave seven different totals.

| Option | Verdict |
|---|---|
| Doubles, as XPath has for untyped values | the total depends on the cut. A fixed order of additions would depend on the chunk size |
| `BigDecimal` everywhere | exact, but an object a row |
| Longs, with a check for overflow at each step | not built. Vectors have no such check, and a failure halfway needs a second way anyway |
| **Longs over a power of ten, where a bound proves them safe, and otherwise `BigDecimal`** | chosen |
| 128 bits between those two, as first designed | not built. Every operator would have a third case |

Each column of a tile carries a bound on its magnitudes, which starts as the stored range. An operation works out the bound of its
result before it runs, measures the column if that is too loose, and only then goes wide. The same bound later chose
[ints](ints-and-caterpillars.md). Tiles may differ in width, since summaries are always `BigDecimal`s. A quotient is rounded to
18 places row by row, so it doesn't depend on the cut either.

CPU ns an element on one thread of a busy AMD EPYC VM, medians of 15 in each of two runs. The document is a million elements of
`random` XML, with zeros appended to the tenth of the weights that end in 3.

| Largest weights | `sum(//*/@w)` | Q3 | Q5 |
|---|---|---|---|
| 4 digits: ints | 0.8, 0.4 | 3.3, 4.2 | 6.8, 4.7 |
| 12 digits: longs | 1.1, 0.7 | 5.1, 6.5 | 8.8, 7.7 |
| 23 digits and a decimal: wide | 122, 64 | 170, 235 | 599, 331 |

**What it costs.** The wide case is a cliff, at 30 to 160 times the cost of ints or longs. One number past 18 digits makes its column wide in that whole tile, which
then stores only text and parses it in every query. Scans of wide numbers still use the kernels on longs, a sum limb by limb and a
maximum by rank.

**The cliff is not exotic.** A double printed in full has up to 17 digits, so a column of them with different magnitudes shares no scale in a long. On two million
JSON records, five queries on such a field took 15 to 73 times the task time that they took on a field of cents. In the profile a quarter went to ranking the numbers, and
a seventh to splitting them into limbs, mostly just to read each object's one field. `WideScans` now finds which row each sees where none sees two, and a total adds
within each scale. That gain has not been measured, and the text is still parsed in every query. Storing a scale beside each value would end that.
