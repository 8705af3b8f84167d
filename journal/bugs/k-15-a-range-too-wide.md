# k/15: after an append, `describe` may give too wide a range

**Found** by a model that listed what the manual had left open. After `<b/>` is appended under `<a>100</a>`, the greatest `a` is still 100.

**Cause.** The census keeps one least and one greatest number for a name, and a value can't be taken out of those.

**Why it is open.** The next greatest may be in any chunk, and an append promises to cost only what it adds. Keeping a few more values only puts it off by as many appends. The range always holds every value, and `min` and `max` are exact.

**Test.** `AppendedRangesTest`, which is expected to fail.
