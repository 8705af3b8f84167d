# compose/08: `min` and `max` compared numbers as strings beside an unused default

**Found by** a model testing composed queries against Saxon.

**Symptom.** `max(//p/(@s, '0')[1])` was "9" among 9, 10 and 2. Beside a 0 that was never taken, the latest date came out as 1769904000.0001.

**Cause.** The way to compare was chosen from one sample of the expression's types, and a string anywhere won.

**Fix.** Items are split into numbers (with nodes' values), strings, Booleans, dates and times. Each kind has its own extreme, and it is a
`TYPE_ERROR` on the rows where two kinds really occur, as in XPath. Refusing all such queries would have been shorter, but an unused default is valid.
The evaluator gave NaN before it looked at types, and now looks first.

**Cost.** `max((@name, 'a'))` used to compare strings, against the manual. It now needs `string(@name)`.

**Tests.** `ExamplesTest`, in `composed.xml.xq`. On the last release six of the seven cases fail.
