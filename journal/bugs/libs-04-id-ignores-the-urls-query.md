# libs/04: `?day=2` was acknowledged with the version of `?day=1`

**Found by** a model testing outside services. Both files had one `Last-Modified` and no length, and the second was never stored.

**Cause.** A listing's digest left out the query, so that a URL could be signed anew.

**Fix.** `UnsignedUrl` leaves out only the parameters of known signatures, and only beside the signature itself: `?expires=2027` alone may well select rows.

**Cost.** A URL with another kind of token can't be resumed once that changes. For IDs of 0.4.0, see [writes9/09](writes9-09-upgrade-breaks-a-fetchs-id.md).

**Test.** `RepeatedFetchTest.aQueryTellsFilesApartButASignatureDoesNot`.
