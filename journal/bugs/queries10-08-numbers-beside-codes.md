# queries10/08: numbers couldn't be appended under the name of a column of codes

**Symptom.** After a CSV column `price` with `5` and `on request`, an append of `{"offer":{"price":1.50}}` was refused.

**Cause.** A code was stored as the number that it spells, and read as a string by its name. The new number would have become a string too.

**Fix.** A column of strings is now stored as strings, so an append has nothing to protect, and the surveys for typed names are gone from it. [The types of an append](../options-and-appended-tables.md) has what took their place.

**Still refused** on a table that 0.5.0 stored with such a column, since its chunks are unchanged. The message gives the way out: ingest the table's own export first.

**Tests.** `TablesTest.aNestedNumberIsAppendedBesideStringsOfItsName`, which was expected to fail, and `jsonKeepsItsOwnTypesBesideAColumnOfStrings`.
