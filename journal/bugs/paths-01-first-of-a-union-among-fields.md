# paths/01: the first node of a union depended on the cut

**Found by** reading who relies on `Provenance.OWN_ROW`, some minutes after the change had landed. No release has it.

**Symptom.** On a chain whose `f` follow the nested `a`, `/a/string((.//f/(. | ../x))[1])` gave another answer in tiles of 9 rows than in one tile.

**Cause.** Joining the picks of several [paths](../paths-as-columns.md) shares its code with the choice between two picks, and so that choice began to keep its values in columns. `PickMonoid` takes such picks on a field's
frame to be of one lane, and tests only one row. The choice mixes lanes.

**Fix.** The choice keeps its columns only on a path's frame.

**Cost.** None: rows and fields are as in the release.

**Tests.** `FieldsAfterHoleTest`, which failed without the fix. 2,000 random cases on trees and 2,000 on nested records had passed with the bug.
