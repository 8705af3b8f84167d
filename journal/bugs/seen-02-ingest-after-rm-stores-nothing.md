# seen/02: `ingest --id X` after `rm` exited 0, and stored nothing

**Found by** a model testing the clients.

**How it showed.** It printed "version 1", and the document didn't exist. A script might then delete its source.

**Cause.** An ID returned its version for ever, listed or not.

**Fix.** Beginning an upload under that ID gets `UPLOAD_CLOSED`, with the advice to use a new one. Storing it again would have made a second version, which a late retry must never do.
A version that *retention* dropped is still returned: otherwise a writer whose reply was lost would get a final error only because others wrote on. So the catalog notes which versions a user removed.
For removals from before that note, the ID is refused if no later version exists.

**Cost.** One small record for each removed version. It holds from catalog format 3, so not while a voter runs an earlier release.

**Test.** `UploadsTest.aKeyIsRefusedIf…`. Two older tests had asserted the old replies for a removed version's ID, and now require the refusal.
