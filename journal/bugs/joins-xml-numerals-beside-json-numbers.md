# XML's 10 and JSON's 10 were two keys, with no error

**Seen:** in a trial, `distinct-values` of 9 and 10 from a JSON document and from an XML one counted 4, though a join calls them equal.

**Cause:** the check for a key that is a number here and text there looked only at JSON strings. Before `doc()`, XML never met JSON. The reference evaluator had the same gap, so the two agreed.

**Fix:** both count XML's values as strings there, and the query fails with `MISLEADING_STRING`.

**Test:** `JoinsTest.numbersOfXmlAndJsonAreNotToldApartInSilence`, which fails without the fix.
