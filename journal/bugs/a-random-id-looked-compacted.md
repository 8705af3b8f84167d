# One append in 256 looked compacted already

**Found by** the review of the design, by reading.

**How it would show.** An append whose random ID ended in `c4` or `c5` was passed over by compaction, so its gaps stayed, and one in an older format lost a way to be converted.

**Cause.** What rewrote an upload is spelled in a suffix of hexadecimal digits. Seven places tested the suffix, and not the length.

**Fix.** `Lineage.of` is the only reader of suffixes. New IDs also end in a fixed mark, but those that earlier releases stored don't. Old logs replay as before: in the catalog, the wrong reading only looked up IDs of 30 digits, which never exist.

**Tests.** `LineageTest` and `BacklogTest`. It costs nothing.
