# writes9/08: Python stored a cut download behind a recoder

**Found by** a model testing the fix of connectors/05, with `codecs.EncodedFile`.

**Cause.** That fix looked for the reply under three names of attributes.

**Fix.** It looks through every member that can be read. A reply counts as cut only once it has closed, since a wrapper may want just a part of it.

**Cost.** None. A wrapper that hides its reply in a closure still passes.

**Test.** `test_a_download_that_breaks_off_is_not_stored`.
