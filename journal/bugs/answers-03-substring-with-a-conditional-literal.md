# answers/03: `substring` used a literal bound on the rows where it was NaN

**Found by** a model testing answers against Saxon and Python.

**Symptom.** `substring(@t, number(if (@cut) then 3 else ()))` cut every row at 3.

**Cause.** `Amounts.constant` holds only on the valid rows, and `substring` didn't ask which those are. The other users of `constant` and `literal`
do.

**Fix.** The other rows give the empty string.

**Cost.** None for a plain literal.

**Tests.** `ExamplesTest`, in `composed.xml.xq`.
