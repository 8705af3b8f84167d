# user/04: three correlations on 1 MB filled the heap

**Found** by a model trying the product as a new user.

**Seen:** `corr(//a, //b), corr(//a, //c), corr(//b, //c)` on 20,000 rows of full doubles ended with `QUERY_OUT_OF_MEMORY`.

**Cause:** the parser's formula read each side many times, each as `x + y * 0`, and every operator holds its limbs until the tile ends. Paths that part at `//` also took a row for every text node.

**Fix:** each side is converted once and masked by the other, and there are five sums. At `//` the pairs are sought only in elements.

**Cost:** none.

**Tests:** `SmallHeapTest`, with `correlations`.

The first spelling of that start, `. | descendant::*`, made `/json/corr(.//a, .//b)` look like a step over an array. A tile's scratch memory still grows with a query's operators.
