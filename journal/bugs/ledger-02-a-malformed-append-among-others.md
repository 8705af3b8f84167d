# ledger/02 and erase/05: a malformed append was stored beside others

**Found by** two testers and the design review. `<r k="2" k="1">` was refused alone, and stored if it waited behind another append. The later files of one ingest had the same gap.

**Cause.** Joining leaves out each later source's prolog, root tags and trailing comments, which only patterns had read. Batches kept out the known differences by another pattern, `isAllChecked`.

**Fix.** The joiner tokenizes each later source without its root's content, as a document of its own, and gives an error its place in the source. `isAllChecked` is gone. Only an empty text still goes alone, since joining passes over it.

**Cost.** One tokenizer for a frame of a few dozen bytes, unless it equals the last one.

**Tests.** `JoinTest.whatIsLeftOutOfALaterSourceIsCheckedToo`, and the one after it, which replaces the cases of `AppendBatchesTest` for the pattern.
