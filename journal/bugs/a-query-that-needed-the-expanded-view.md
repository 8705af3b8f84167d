# A query's types didn't show that it needs the expanded view

**Found by** a tester's random queries: `string-join(($n/../@w, $n/*)/(.., 'x')[1], '/')` in a group gave a final 500.

**Cause.** `Views` predicts from types whether attributes need rows. It missed this mix of nodes and values, and the compiler treated any miss as a broken invariant.

**Fix.** The compiler lowers such a query again for the expanded view, as it already did where only a value shows the need. So no other miss can fail a query.

**Test.** `values.xml.xq`.

**Cost.** Such a query is planned twice.
