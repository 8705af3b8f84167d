# libs/02, clients9/05: a fetched body that was cut short was stored as the whole file

**Found by** a model testing the use of libraries and outside services.

**Symptom.** One broken connection, and a version was acknowledged without its last rows; 100463 was stored as 1004. It took a source of unknown length:
a body that ends with its connection, a resumed range that ends early, or a reply cut in its headers.

**Cause.** `PinnedStream` took any end of a body for the file's end. The JDK reports a broken connection as an ordinary end, in the headers too.

**Fix.** `Reply` now judges every reply of both protocols. It reads one byte of the body before it believes any header, since only what follows the headers shows them whole.
A whole reply with neither a length nor chunks is refused. `PinnedStream` adopts a length from any reply, and drops a range that doesn't give the file's length.

The same mistake was in two more places. The S3 library takes a listing that is cut in its headers for an empty last page, so a glob silently lost its later files.
A model testing the connectors found that by itself on 0.4.0, as clients9/05: 1,000 of 1,200 files were acknowledged.
And nothing can show that a reply to `HEAD` is whole, so a single object is now found by `GET`.

**Dropped.** Believing an end that comes with TLS's closing alert: a proxy sends that when the server behind it dies. Reading twice and comparing the lengths: a proxy's limit cuts at the same byte each time.

**Cost.** A server that gives neither a length nor chunks can no longer be fetched from. We left cut redirects alone, thinking that they could only give an error. That was [wrong](storage9-06-cut-redirect.md).

**Tests.** `RemoteFilesTest`: `aReplyMayBeCutAtAnyByte`, `soMayAPageOfAListing`, `aBodyThatEndsOnlyWithItsConnectionIsRefused` and `theEndOfARangeIsNotThatOfTheFile`.
