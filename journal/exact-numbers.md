# Exact numbers

**The problem.** An answer may not depend on where a document was cut, and a sum of doubles does. A million amounts in cents,
added in 1, 2, 4 and so on up to 128 parts, gave seven different totals. So numbers are exact decimals.

The first release held them as longs over a power of ten where a tile's range proved that safe, and otherwise as text that every query parsed into
`BigDecimal`s. We took that for a rare case. It is every column of 64-bit ids, of doubles printed in full, or with one huge value, and once fields were columns it cost up to 230 times
what small integers cost. Products of counts fell off the same cliff, but only on deep shapes. The aim was at most 3 times, and if possible 1.5.

**The method.** `./spinecut bench numbers` makes a JSON forest of a million records for each kind of column, and runs the same queries on all in turn. It gives the least task
CPU time in ns a record. The machine was a shared AMD EPYC VM with AVX-512, at a load of 20 to 100 on 32 cores, so times drift by a half between runs, and ratios by about a fifth.

## The roofline

A small integer has 11 bits, an id 63 and a double 57 and a scale. Whatever reads all of a column therefore reads 5 to 6 times the bytes, however it is stored. To come under 3,
a query has to leave most digits unread. That ruled out the design that was planned, and chose the one that was built.

| Option | Verdict |
|---|---|
| 128-bit integers between longs and `BigDecimal` | not built. It reads every bit, every operator and scan gets a third kernel, vectors have no carry, and the cliff only moves to 38 digits |
| A mantissa and a scale for each value | not built. It is the smallest, but a sum multiplies each value by its own power of ten |
| Doubles with an exact fallback | only for quotients. A stored double isn't the decimal that was written, so the digits have to be kept too |
| **A sum of narrow columns, cut by decimal place, with no carries** | chosen |

## Limbs

A number is a sum of **limbs**: its first six digits, and then nine at a time. Each limb is an ordinary narrow column, with its own planes and checksum.

- **What is linear** (sums, differences, choices, scans over an axis, group sums) runs limb by limb on the kernels that were there. A product is the products of limbs.
  A column too large for an operation is split into two first, by a rough division: the limbs needn't be canonical, only add up. Every limb is computed on first use.
- **A comparison or an extreme** goes through `Sieve`. The first limb settles each row that lies further from the mark than the other limbs' bounds can make up. The rows
  that are left go on to the next. Up to four rows are worked out alone: a sum over ancestors is then a mask and a sum of planes, and no scan.
- **Patches need no mechanism.** A limb that few values have lists them. The largest 64th and the finest eighth get limbs of their own, so the others' limbs stay as they were.
- **Quotients** are estimated in doubles with a bound on the error. Only the rows in doubt are divided, by long division in limbs if the operands fit in longs.
- **Spellings** are a code for each value, and nothing if all share one. "As few decimals as it needs" is one code, so doubles don't pay for their varying length.
- **Timestamps** of one form are one limb. A test on their text becomes a range by binary search, and one text tells the zone of all.

Cost against small integers, before and after. "Before" already had fields as columns.

| Query | Small, ns | Ids | Doubles in [0, 1) | Doubles over 12 orders | A fifth false or null | One in 5,000 huge | One in 5,000 a word |
|---|---|---|---|---|---|---|---|
| filter | 1.3 → 0.8 | 224 → 1.6 | 79 → 1.7 | 221 → 2.0 | 7.8 → 1.8 | 55 → 1.8 | 4.0 → 1.5 |
| equality | 1.3 → 0.8 | 186 → 0.3 | 78 → 1.8 | 230 → 2.2 | 6.5 → 1.9 | 53 → 2.1 | 3.8 → 1.6 |
| sum | 2.1 → 1.4 | 140 → 1.9 | 50 → 2.0 | 164 → 2.5 | 4.3 → 1.4 | 35 → 1.6 | 3.2 → 1.2 |
| maximum | 1.9 → 1.6 | 182 → 1.7 | 51 → 1.8 | 122 → 1.9 | 4.6 → 1.3 | 21 → 1.5 | 3.2 → 1.2 |
| largest sum over ancestors | 5.8 → 6.0 | 126 → 1.7 | 107 → 1.7 | 99 → 2.2 | 2.4 → 1.2 | 193 → 1.9 | 2.2 → 1.1 |
| filter on a sum over descendants | 7.6 → 6.4 | 104 → 2.1 | 60 → 2.0 | 91 → 2.0 | 2.4 → 1.3 | 151 → 2.6 | 1.8 → 1.3 |
| sum of all sums over ancestors | 6.1 → 5.4 | 123 → 2.2 | 81 → 2.6 | 129 → 2.9 | 2.3 → 1.3 | 184 → 1.9 | 2.0 → 1.3 |
| maximum over descendants | 8.2 → 7.4 | 115 → **3.6** | 110 → **3.4** | 140 → **5.2** | 2.0 → 1.2 | 56 → **12** | 1.7 → 1.2 |
| sum of products | 4.4 → 3.5 | 130 → 2.4 | 45 → 2.7 | 71 → **3.5** | 2.7 → 1.2 | 38 → 1.9 | 2.5 → 1.3 |
| largest quotient | 193 → 14 | 2.7 → 1.3 | 1.2 → 1.5 | 2.3 → 1.8 | 0.9 → 1.0 | 1.2 → 1.3 | 1.0 → 1.0 |
| filter on an average | 118 → 29 | 8.0 → 1.6 | 5.4 → 2.0 | 8.8 → 2.5 | 1.1 → 1.4 | 9.9 → 1.2 | 1.1 → 1.2 |
| sum of rounded products | 75 → 3.0 | 10 → 2.3 | 2.6 → **4.3** | 6.0 → **7.1** | 1.1 → 1.0 | 2.7 → 2.0 | 1.2 → 1.1 |
| group sums and maxima | 16 → 21 | 27 → 2.2 | 16 → **3.1** | 32 → **3.5** | 1.7 → 1.2 | 12 → **3.5** | 1.3 → 1.0 |
| top rows | 57 → 15 | 8.8 → 2.2 | 5.2 → 2.2 | 9.8 → 2.3 | 1.2 → 1.7 | 2.4 → 2.1 | 1.1 → 1.4 |
| a fold with a maximum | 99 → 18 | 21 → **12** | 21 → **11** | 28 → **38** | 1.4 → 1.0 | 17 → **40** | 1.3 → 1.1 |
| stored bytes a record | 3.4 → 3.7 | 12.0 → 11.4 | 11.7 → 9.7 | 13.1 → 12.3 | 6.9 → 6.5 | 4.2 → 3.8 | 5.6 → 5.7 |

Other work on tiles, folds and ranking landed between the two runs, and explains the first column but for quotients, averages and rounding. Held to AVX2, ids and doubles took 1.7 to 2.1 times
small integers for filters, sums, maxima and the largest sum over ancestors, and 2.3 to 3.2 for the other scans and products.

`sum(//*/(count(.//*) * count(.//*) * count(ancestor::*)))` took 20 to 29 times as long on a chain as on a balanced tree. With `bench hunt` at 64 MB it now takes 257 ms a GB on the chain,
274 on the balanced tree and at most 289 on the other shapes.

## What each part gains

Each row is one run with the part and one without. For the last two, those were on different commits.

| Part | With | Without | Cost |
|---|---|---|---|
| A Bloom filter on ids | a look-up 0.25 ns a record | 2.0 | 1.06 bytes a value |
| Working out the last four rows alone | a maximum 2.8 to 2.9 ns; over ancestors 8.3 to 8.5 | 4.8 to 5.2; 14 to 16 | |
| Estimates of quotients | the largest quotient 14 ns on small integers, 17 to 19 on ids and doubles | 63; 178 to 201 | |
| Folds in pairs of longs | 190 to 210 ns | 1,170 to 2,380 | a second, plain kernel |
| `json-type(.) = 'number'` as a test on labels | a filter on a mixed column 1.5 to 1.8 times small integers | 4.3 to 7.2 | |

**The first limb's width** hardly matters between six and nine digits. Against small integers, on ids and doubles:

| Digits | Filter | Filter on a sum over descendants |
|---|---|---|
| 4 | 2.0 to 2.3 | 1.8 to 1.9 |
| **6**, in three runs | 1.5 to 2.0 | 1.9 to 2.1 |
| 8 | 2.2 | 1.4 to 1.5 |
| 9 | 1.8 | 1.3 |

With four digits most tiles have a tie, and read the second limb anyway. A wider limb spares a second scan, since the bound on a sum of the other limbs grows with the rows.
Six was kept because filters are commoner, and read 20 planes for it and not 30.

**Ingest and size.** `bench matrix` on the commits before and after the change of storage, two runs each in turn:

| Document | Stored bytes | MB/s a core |
|---|---|---|
| threads.json | −10.5% | 80, 89 → 108, 115 |
| comments.jsonl | −4.4% | 70, 68 → 102, 136 |
| map.xml | −8.9% | 113, 109 → 108, 110 |
| commits.json | −1.8% | 72, 84 → 84, 67 |
| posts.xml | −4.9% | 193, 297 → 282, 290 |
| clades.xml | −0.7% | 77, 70 → 78, 95 |

## Wrong guesses, and what is left

- **Most of the cost of mixed columns wasn't in the numbers.** It was the guard, which made a string of each row's type.
- **The first rule for outliers was too eager.** Among integers within ±1000, the value 1000 has a digit more than 63 in 64 have, so it became a patch, and every comparison unpacked two limbs.
  Numbers only a digit longer now stay with the bulk, and the sieve takes outliers' rows apart from the others.
- **Adding 1.8e308 to a `BigDecimal` zero writes out 308 digits.** Sums now skip zeros.
- **Patches weren't measured by themselves.** The huge value that we tried ends in zeros, and leaves the bulk's limb alone either way. A test shows that they do keep it narrow for 2⁶³ − 1.
- **Timestamps in mixed zones**, as in a commit log, stay text. They are parsed without objects, which wasn't timed.

## Folds, maxima and rounding, a second time

The table above left three cliffs. Folds ran in an interpreter on pairs of longs, and on objects past 30 digits. A maximum ordered rows by the first limb, which
is nearly always 0 beside an outlier. Rounding divided once for each limb.

| Option for folds | Verdict |
|---|---|
| The narrow kernel twice: on first limbs, then on what those leave over | reasoned only. The second pass needs each parent's total on its children and a column for every cell, so over three kernels' work, and it has no summary with a hole |
| Approximate, and fold exactly only under the rows in doubt | reasoned only. It does nothing for a sum of all totals |
| 128 bits in generated code | reasoned only. Doubles over twelve orders need 37 digits |
| **The generated kernel on a few limbs at once** | chosen. It replaced the interpreter |

`CommonLimbs` cuts all of a fold's columns at the same scales, as few as leave room for every sum: two limbs for ids and doubles, and three for the rest. Sums carry nothing.
A comparison cuts the difference so far off at a limit, multiplies and adds the next limb's. It has no branch, and a gap of 300 digits costs nothing.

ns a record and the ratio to small integers, from `bench numbers` on eight cores kept apart on a busy VM. "Before" is one run of 90b9b704, and "after" two runs at the same time.

| Query | Small | Ids | Doubles | Over 12 orders | One in 5,000 huge |
|---|---|---|---|---|---|
| fold, before | 18 | 172 (9.5) | 211 (12) | 678 (37) | 834 (46) |
| after | 19, 20 | 49, 53 (2.6, 2.7) | 71, 53 (3.8, 2.7) | 119, 88 (6.3, 4.5) | 95, 90 (5.0, 4.6) |
| maximum over descendants, before | 9.7 | 29 (3.0) | 30 (3.1) | 45 (4.6) | 86 (8.9) |
| after | 7.9, 5.9 | 19, 13 (2.4, 2.2) | 18, 13 (2.3, 2.3) | 35, 33 (4.4, 5.6) | 36, 32 (4.6, 5.4) |
| rounded products, before | 4.1 | 9.9 (2.4) | 17 (4.2) | 22 (5.4) | 7.9 (1.9) |
| after | 3.5, 3.1 | 8.7, 6.7 (2.5, 2.2) | 6.0, 4.7 (1.7, 1.5) | 8.3, 8.0 (2.4, 2.6) | 7.2, 6.7 (2.1, 2.2) |

- **The first version of the kernel gave 2.9, 5.4, 8.9 and 5.2.** It did three comparisons on every row. Telling items from arrays by a branch, which isn't worth it for one limb, and
  splitting a term between two limbs gave 2.0, 2.5, 4.7 and 4.4 in the next run. The kernel is now under a fifth of the profile; the rest is reading limbs and the arithmetic after the fold.
- **Maxima** scan only the rows that have a number, and order them by doubles if most lack the first limb. Explicit vectors for those keys took a fifth of the query, so plain loops make them.
- **Rounding** takes the first terms below the last place until the rest can tip one row in 2,000, and works those rows out alone.
- **Small integers got faster meanwhile,** by bounds that skip tiles, so several ratios rose though no time did: filters, sums and maxima now take 0.4 to 0.7 ns. Giving ids and
  sparse limbs the same bounds took the heaviest path over ids from 7.9 ns to 2.2 to 3.5. We didn't time what that costs ingest.
- **Reading the outliers first,** to leave the other numbers unread, gained nothing on a maximum and was dropped. Every tile has the same huge value, so no bound rules one out.

**The aim of 3 is still missed** by numbers of many magnitudes and by tiles with an outlier. Sums and products have to read five or six times the bits, and sit at 3 to 4.8.
An average and the top rows took longer on long numbers than before (43 → 62 and 24 → 39 ns on ids). Estimates on all rows, in place of packed ones, were slower still, so the cause is elsewhere, and wasn't found.

## Maxima and products on planes

`bench numbers`, in ns a record: two runs of a3cf66a1 → two of 527a8331, each with a fresh seed, on one core of a VM at a load of 50 to 170.

| Query | Small | Ids | Doubles | Over 12 orders | One in 5,000 huge |
|---|---|---|---|---|---|
| maximum | 0.31, 0.43 → 0.32, 0.29 | 1, 1.3 → 0.7, 0.57 | 1, 1.4 → 0.78, 0.47 | 1, 1.4 → 0.88, 0.66 | 2, 3.3 → 1.2, 1 |
| heaviest path | 1.1, 1.5 → 0.56, 1.5 | 2.6, 2.2 → 2.7, 2.1 | 2.6, 2 → 3, 2.2 | 3.2, 3.5 → 5.5, 4.5 | 9.5, 8.2 → 12, 6.6 |
| sum of products | 1.5, 1.5 → 1.1, 0.99 | 4.8, 4.4 → 3, 2.8 | 5.3, 5.2 → 4.3, 3.1 | 6.9, 6.7 → 6.2, 4.1 | 4.2, 4 → 3.4, 2.2 |
| fold | 12, 14 → 15, 19 | 29, 37 → 27, 36 | 36, 37 → 37, 51 | 58, 66 → 54, 92 | 47, 65 → 45, 73 |

Those runs are too far apart to show a small gain. The next figures are the least of 20 or 30, with both builds in one JVM on one seed.

| Change | Small | Ids | Doubles | Over 12 orders | Huge |
|---|---|---|---|---|---|
| A stored limb's maximum is found from its highest plane down, and the sieve stops once it can't beat the best so far | 0.7 → 0.6 | 1.1 → 0.8 | 1.2 → 0.8 | 1.4 → 1.0 | 2.3 → 1.4 |
| A factor of up to six bits makes a sum of products a masked sum for each bit (`LimbBits`) | 1.8 → 1.2 | 4.9 → 2.8 | 5.7 → 2.9 | 7.3 → 3.8 | 4.0 → 2.2 |
| A fold's result `max(v, v + t)` compares `t` with 0 | 12 → 11 | 24 → 22 | 34 → 26 | 52 → 45 | 45 → 35 |

- **Limbs don't cancel.** `v < v + t` subtracted every limb of `v` from itself, and half of the rows tied, so all were read. Its columns also took the scratch past the 16 MB
  that a worker keeps, and a query on doubles allocated 88 MB. It now allocates 2. Doubles over twelve orders still pass that limit.
- **Factoring the whole result,** as `v + max(0, t)`, wasn't tried. A maximum takes a sum with a total over an axis to be cheap, and would run the fold on tiles that it now skips.
- **The limit of six bits is reasoned,** from the operations in a count of bits and in unpacking. Only four were timed.
- **Joining two limbs of ints without widening them** gained nothing that we could measure. It stays, since it takes two arrays fewer.
- **The heaviest path gained nothing.** Only the first limb has bounds on its sums, and beside a huge value that is the outliers'. So every tile is scanned, up to three times.

**The ratios hardly moved,** since small integers gain too. A sum or a product has to read 57 planes for 11, and copying and checking them is about two fifths of a sum on doubles.
So **the aim of 3 is still missed**: narrowly by sums and products, and widely by the heaviest path wherever bounds let small integers skip nearly every tile.
