# A store's passing errors were final

**Found by** a tester of 0.6.0. (libs2/02, libs2/05 and libs2/10)

**How it showed.** A wrong clock on one worker, `OperationAborted`, `BadDigest`, a 404 to a repeated delete, or a token that expired during a large PUT ended a backup with a final error.

**Cause.** Any 4xx was taken as a refusal, the SDK's retries were off, and the JDK drops the body of a reply that comes in place of a 100.

**Fix.** The SDK retries on a wrong clock, which is when it corrects itself. Its throttling codes, and the others above, go to the retries that reads already have, since two layers would multiply the timeouts. `Expect` is not sent. A missing object counts as deleted.

**Test.** `BackupStoreTest`. Only the tester's script has a really wrong clock.

**Cost.** A PUT that will be refused sends its body first.

The tester's script for the expired token now ends with "cannot tell": it refuses only in answer to `Expect`. With `--control` it refuses after the body, and the backup succeeded after five refusals.
