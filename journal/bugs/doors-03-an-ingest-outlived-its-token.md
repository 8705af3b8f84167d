# doors/03: an ingest committed after its token was revoked

**Found by** a tester of the clients and rights. A slow fetch from S3 went on after the revocation, and under `keep 1` replaced the version that an admin had stored since. A `PUT` that was in flight did the same.

**Cause.** A token was checked when a request arrived. A fetch or a whole body is one request, however long it takes. Only derivations looked again, and in the coordinator, which leaves a gap before the commit.

**Fix.** The commands that save an upload's progress and commit it carry the request's token as a precondition, as a removal does. So a fetch stops at its next report, and nothing commits. Appends that share a version each name their token (format 8), and a batch that is refused is split until the revoked one is alone.

**Not chosen:** keeping the token in the upload's record. A user who has rotated a token could then not finish an upload in ranges, and a new beginning would lend its token to a revoked request that is still in flight.

**Cost.** One look-up in the catalog for each such command. The upload stays open, for the user's other tokens. A token that only expires may still finish its request.

**Tests.** `ClusterWritesTest.aBodyThatEndsAfterItsTokenIsRevokedIsLeftForAnotherToken`, and `PreconditionsTest.anAppendDoesNotCommitWithOthersOnceItsTokenIsRevoked`.
