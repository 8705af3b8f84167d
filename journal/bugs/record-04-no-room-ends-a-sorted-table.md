# Without room for a result, a sorted table stopped half-way

`record/04`, found by a model checking a record of clients' requests.

**How it showed.** With two disks of four full, the command line gave 62,501 of 130,000 sorted rows, and exited 75 with `NO_ROOM_FOR_RESULT`.

**Cause.** A page that lies past 100,000 sorted rows, or 4 million characters, can come only from a stored result, and that needed three machines.

**Fix.** [Full and dead machines now excuse copies](console-04-no-room-after-two-losses.md).

**Still open:** the same happens when the user's own share is full, until they delete a result. A temporary shelf is no way out, since it counts against the same share.
Such a page would have to start from the last key seen, which a request by offset doesn't carry.

**Cost.** None.

**Test.** `ClusterResultRepairTest` for lost machines. `ClusterResultSpaceTest.aLatePageOfASortedTableNeedsNoRoom` shows the rest, and is expected to fail.
