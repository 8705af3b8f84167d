# writes9/07: `--as-of` refused to compare a document with its later version

**Found by** a model testing the fix of [races/03](races-03-as-of-chose-outside-the-pin.md), which caused it. It was never released.

**How it showed.** `count(doc('d', 2)/json/_) - count(/json/_)` on `d` as of a time got `BAD_REQUEST`.

**Cause.** A request lists its own document among its names, so that counted as a `doc('d')`.

**Fix.** The check leaves that name out. The engine finds the query's own version by its index.

**Cost.** None.

**Test.** `ReadersTest.aDocumentAsOfATimeCanBeComparedWithItsLaterVersion`.
