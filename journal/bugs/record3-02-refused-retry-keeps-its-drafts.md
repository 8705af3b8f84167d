# record3/02: an upload whose `If-Match` had failed stayed open

**Found by** a model checking a record of clients' requests.

**How it showed.** A retry got `VERSION_MISMATCH`, and the drafts stayed for a day. And a resume with a newer `If-Match` let the earlier attempt commit past its own.

**Cause.** A resume was refused without a change, or replaced the condition of all attempts.

**Fix.** From format 3, beginning such an upload again aborts it, as its commit would have. Its other requests get `VERSION_MISMATCH`. A beginning whose own condition holds starts afresh. One without any is refused first, since its client may count on the old one.

**Cost.** A resume under a newer condition sends the source again. This is the one refusal of the catalog that changes something.

**Test.** `RivalRequestsTest.anUploadWhoseConditionHasFailedEndsWhenItIsBegunAgain`.
