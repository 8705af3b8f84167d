# clients3/01: `frame` crashed on JSON numbers too long for Arrow

**Found by** a model testing the clients.

**How it showed.** `frame(doc, "//p")` over `0.5` and `1.2345678901234567e-70` raised `decimal.InvalidOperation`.

**Cause.** The fix of clients/10 took each cell of a long numeric column for a numeral. A JSON leaf came as its node's object.

**Fix.** Such a cell is decoded like any other JSON cell, and then read as a number.

**Cost.** None.

**Test.** `test_json_leaves_too_long_for_arrow_are_still_numbers`.
