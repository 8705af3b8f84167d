# operator4/03: the Java client sent an infinite or NaN parameter as a string

**Found by** a model testing the operator's tools and the Java client (first as operator3/01).

**How it showed.** `@n > $low` with `Double.NEGATIVE_INFINITY` counted 1 of -5, -70 and 3.

**Cause.** Jackson quotes the numbers that JSON lacks, and the query then compared text. A `Date` went as its `toString`, and a `byte[]` in Base64.

**Fix.** The client refuses them with `BAD_PARAMETER`, in a list too. Python already refused them, the command line takes only JSON, and the console sends no parameters.

**Cost.** None.

**Test.** `ParameterValuesTest`.
