# leads-clients/09: endless patience made the Java client throw at its first retry

**Found by** a model testing the Java client.

**How it showed.** `ArithmeticException` with `withPatience(ChronoUnit.FOREVER.getDuration())`.

**Cause.** Waits are counted in nanoseconds, which hold 292 years.

**Fix.** A longer patience counts as that.

**Cost.** None.

**Test.** `TransportTest.patienceMayBeEndless`.
