# leads-clients/02: a resumed export failed for no good reason

**Found by** a model testing the clients, by reading.

**How it showed.** An export that broke off ended in `CUT_SHORT` if the document had a new version by then. In Python it also did if a reply with a length broke while it was being skipped.

**Cause.** Both clients asked for the latest version again. Python's `read` gives no error for a short reply with a length, so a break looked like a shorter document.

**Fix.** They ask for the `Spinecut-Version` of the bytes that they have, and for the latest only if that is gone. The header counts once a byte of the body has come, since
one that is cut short names another version. Python checks the length after skipping too.

**Cost.** None.

**Tests.** `BrokenRepliesTest.anExportGoesOnWithTheVersionThatItBeganWith`, its twin in `test_broken_replies`, and `test_an_export_that_breaks_while_it_skips_goes_on`.
