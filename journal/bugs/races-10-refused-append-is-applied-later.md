# races/10: a refused append was applied later

**Found by** a model testing races, over plain HTTP. An append timed out on a paused coordinator, and got `NO_SUCH_DOCUMENT` from another. The program stored the rows as a first version.
The paused coordinator then appended them too.

**Cause.** That of [connectors/01](connectors-01-called-off-nest-commits-later.md). Also, a refusal closed the upload only for its own attempt, and `NO_SUCH_DOCUMENT` only for the first.

**First fix, in 0.5.0.** This request names no upload, so the server must judge it.

- From format 6 an upload records the revision at which its key's former one ended.
- `Arrivals` says whether a request may have been held up, and gives a revision from before it came. If the key ended after that, it gets the retryable `REQUEST_OVERTAKEN`.
  This is asked after the catalog's reply, so a pause between the check and the command can't defeat it.
- If it was held up or its key has ended before, its client must still be connected once the body is read. That covers requests without a key, and pauses too short to notice.
- A refusal that depends on the document or on remote files closes every attempt before it is sent (`OpenUpload.refuseAll`).

The same rules stop a late `PUT` from bringing back a removed document, which was a lead.

**Rejected.** Refusing every write whose client has hung up: some clients close their sending side and still read. Refusing every late write: a starved coordinator would take none.
The first version did that in format 5 even to beginnings, which store nothing.

**Cost.** A key that is reused during a stall may get a 503. In format 5 so does any keyed write that names no upload and is held up.
A proxy that holds back such a write and keeps its connection open sends exactly what a new run would, so only the header helps there.

**Tests.** `LateWritesTest` and `ArrivalsTest.aWriteIsLateAfterAShortStallToo`.

**Tried for a proxy's copy.** Every write that names no upload was refused if its key's last upload had ended. `LateDeletionsTest.aCopyThatNamesNoUploadEndsWithItToo` then passed, but `workThatOutlastsItsRequestEndsWithItsToken` failed: its honest rerun got `UPLOAD_CLOSED`.
So would every rerun by `curl` or by 0.4.0's Python client, after a malformed file has been mended or a missing document made. It was undone.

**No rule can serve both.** The late copy and the rerun are the same bytes, on a new and open connection, after the same refusal. A proxy may hold its copy back for just as long as the user takes. The rerun must be stored, as in 0.4.0, so the copy is too.

## The rerun gives way

**Fix, in 0.6.0.** A write that names no upload may only open or resume its key's first. After that has ended, it gets the first refusal again, with the way to run again: a new key, or a new upload that it names. That includes a fetch that a server refused.
So no revision from before a stall is needed, and `Arrivals` only says whether a request may be late.

| Considered | Why not |
|---|---|
| Begin, see that the key had an upload before, and give `UPLOAD_CLOSED` | A client whose reply was lost would never learn its error. The fault checker requires each retry of a malformed source to name it. It remains for a key that ends between the look-up and the beginning |
| Run the request, and refuse only its commit | Errors repeat by themselves, but a rerun sends terabytes before it is told, and a late copy disturbs the next run |
| A rule in the catalog's beginning | A new format. Looking up a key changes no state, so it needs none |

A held-up write whose client had left used to close the upload that it had begun. That would now turn a retryable 503 into a final refusal, so it leaves it open, as a broken body does.

**Cost.** One more catalog request for a keyed write that names no upload. A lease that ran out ended the key too at first, which [was wrong](../checking-the-fixes-of-0.6.md#one-rule-was-too-strict).

**Tests.** `LateWritesTest.soItDoesIfAProxyHeldItsCopyBack` and `LateDeletionsTest.aCopyThatNamesNoUploadEndsWithItToo`, which had been expected to fail, and `aRefusedKeyKeepsItsError…`. The checker's `Quitters` now send unnamed copies too.
Its ordinary writers reran an aborted key with a bare `PUT`, which a short run showed. They now name a new upload.
