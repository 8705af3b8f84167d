# engine8/01: the fix of clients7/05 made another wildcard run out of memory

**Found by** a model testing that fix.

**How it showed.** `sum(/r/e[sum(*) > 200]/max(*))` on 80,000 XML records with 3 of 120 children each ended with `QUERY_OUT_OF_MEMORY` on workers of 512 MB. It had been answered.

**Cause.** `TileFrame.chooseView` first asked whether the stored view serves, and only then whether it is too sparse. For a test of text, that question evaluates the condition before it on every field.
So the old cost was still paid, now with arrays as long as the last unfolded tile.

**Fix.** It decides on sparseness, and shrinks the arrays, before it asks.

**Cost.** Such a tile's fields are counted even where it would have been unfolded anyway.

**Test.** `ManyKeysTest.aTestOfTextBehindAWildcard` took 255 MB without the fix, against its bound of 20. A first try at the test, on JSON with no white space, passed without the fix.
