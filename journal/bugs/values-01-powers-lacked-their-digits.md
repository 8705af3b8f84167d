# values/01: powers lacked their digits

**Found** by a model testing paths and values.

**Seen:** `math:pow(2, 301) mod 7` was 0, and `math:pow(1.0000001, 10000000)` was right to 9 of its 15 digits.

**Cause:** the digits of a natural power were overestimated up to 3.3 times. Other powers rounded their arguments to doubles, and the exponent multiplies that error. The evaluator had the same formula.

**Fix:** a natural power is computed and its digits counted. `Exponentials` gives the others to 30 digits, which are then rounded. The evaluator sums the plain series and takes square roots. As in the standard, `math:pow(NaN, 0)` and `math:pow(1, NaN)` are 1.

**Cost:** `math:exp` and an inexact `math:pow` take some microseconds for each value, where a double took a fraction of one.

**Tests:** `statistics.jsonl.xq`, with values from Python's `decimal`, and `everyday.grammar`.

Correcting a double's result would be cheaper, but leaves the last digit in doubt too often for an exact comparison with the evaluator.
