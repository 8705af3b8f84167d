# Without room for a result, a sorted table stopped half-way

`record/04`, found by a model checking a record of clients' requests.

**How it showed.** With two disks of four full, the command line gave 62,501 of 130,000 sorted rows, and exited 75 with `NO_ROOM_FOR_RESULT`.

**Cause.** A page that lies past 100,000 sorted rows, or 4 million characters, can come only from a stored result, and that needed three machines.

**Fix.** [Full and dead machines now excuse copies](console-04-no-room-after-two-losses.md).

That left a user whose own share is full. A temporary shelf counts against the same share, and a request by offset carries no key to start from.

So such a page is now found by **sifting**. The query runs as if it were storing, on a shelf that keeps only a count of the rows below some key, the first megabyte from there, and a sample of 1,024 keys.
The sample narrows the range tenfold for the next run. A row's place is always counted, so a bad sample costs a run and never a wrong row, and no state is kept between pages.

| Weighed | Against it |
|---|---|
| A lower bound in `Listing` | it needs ranks, groups and concatenations each to learn of it. Stored rows already have one kind of key |
| Remember the last key of each page | a jump to row 100 million, or a change of coordinator, would take a thousand runs |

**Cost.** A late page without room takes two to five runs of its query as a rule, and more if sort keys are hundreds of kilobytes long.

**Test.** `ClusterResultRepairTest` for lost machines; `ClusterResultSpaceTest.aLatePageOfASortedTableNeedsNoRoom` and `SiftingTest`.
