# leads-clients/01: a `float32` parameter sent other values than it held

**Found by** a model testing the clients.

**How it showed.** A masked `float32` array sent its masked values, and `1e20` went as 100000002004087734272. The query then ran on those.

**Cause.** `asarray` drops a mask. Whole numbers were sent exactly, since 123456792 prints rounded.

**Fix.** A masked value is null, as it was for other types. A whole number goes as it prints if that has no more digits than its type always keeps (six), and otherwise exactly.

**Cost.** None.

**Tests.** `test_a_masked_value_is_never_sent`, `test_a_large_short_float_gains_no_digits`.
