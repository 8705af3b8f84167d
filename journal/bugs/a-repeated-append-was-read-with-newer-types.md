# A repeated append was read with newer types

**Found by** a model that tried to break the new fixes.

**How it showed.** An append of CSV was stored, another writer's JSON then mixed a column's types, and the first append, sent again under its ID, got `SOURCE_CHANGED`. Nothing was stored twice.

**Cause.** A sent table is known by its converted text, and the repeat was converted with the latest version's types.

**Fix.** An append's record in the catalog has the types that it was read with. The coordinator converts a repeat with those, and the command asks for them by its ID.

| Option | Verdict |
|---|---|
| The types of the version that the ID made | Its files are gone under `keep 1`, and `--under` may select something else in it |
| A digest of the unconverted bytes | The command sends only converted text, and options that change a row would have to join the digest |
| The types in the version's record | Chosen. It is an added field, which older nodes pass over, and costs the names and about 12 bytes a column. Past 8,192 characters of names none are kept, and a repeat goes by the latest types |

**Test.** `TableOptionsTest.aRepeatedAppendIsReadWithTheTypesOfItsFirstTime`.
