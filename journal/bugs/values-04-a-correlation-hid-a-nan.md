# values/04: a correlation hid a NaN

**Found** by a model testing paths and values.

**Seen:** `corr(/json/_/number(x), /json/_/y)` was empty if one `x` was null, as if a side did not vary.

**Cause:** its formula tested `divisor > 0`, which is false for NaN.

**Fix:** it is NaN if any pair has one, as `avg` and `variance` are. The last division now works with 40 digits, so all 13 places hold for tiny values too.

**Cost:** none.

**Tests:** `statistics.jsonl.xq`.
