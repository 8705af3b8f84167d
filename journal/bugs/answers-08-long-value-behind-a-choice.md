# answers/08: a long value can't be searched or measured once it has been chosen (open)

**Found by** a model testing the answers.

**How it shows.** With one `body` of 300,000 characters, `contains((body, title)[1], 'END')` and `string-length(if (body) then body else title)` get `STRING_TOO_LONG`.
So does a value that is picked by a sort, or from a group. The manual says that a value of any length can be searched and measured.

**Cause.** `Singles.anyOne` keeps a value `Remote`, so that a function goes to it, only for a plain path. For `Items`, `Table` and `Members` it brings the whole text to the row first.

**Not tried yet.** `Atoms.apply` already recurses into a `Remote`'s `otherwise`, so alternatives could be chained there. `Atoms.orElse` also unifies their types, which a chain would have to keep.
Sorts and groups need the function applied before the pick.

**Test.** `OpenBugsTest`, expected to fail.
