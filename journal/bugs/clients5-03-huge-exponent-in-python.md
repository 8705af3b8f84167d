# clients5/03: Python raised `decimal.InvalidOperation` on a huge exponent

**Found by** a model testing the clients.

**How it showed.** `frame` failed on `[1e9999999999999999999999, 1]`. `Node.value` had the same mistake.

**Cause.** JSON allows any exponent, and a `Decimal` holds 18 digits of one.

**Fix.** Such a number is given as its text, which is all that it is to a query.

**Cost.** None.

**Test.** `test_a_json_number_too_large_for_a_decimal_stays_text`.
