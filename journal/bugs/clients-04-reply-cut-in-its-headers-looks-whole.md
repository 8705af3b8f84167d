# clients/04 and known/13: a reply that was cut short looked whole

**Found by** a model testing the clients. known/13 was written down in the manual as a limit.

**How it showed.** A proxy closed a connection 100 bytes into a reply. A CSV download lacked a range from its middle, an export was empty, and `ls` listed nothing, all with exit 0.
Over HTTP/1.0, an export that failed midway ended like a complete one.

**Cause.** Both HTTP libraries take the end of the stream for the end of the headers. With no length and no chunking seen, the body runs to the close, and so is whole however short it is.
The Java client also took an empty body for an empty JSON object. HTTP/1.0 has no other way to end a body of unknown length.

**Fix.** In both clients a download needs a length or chunks, or counts as a broken connection. JSON shows by itself whether it is whole, so it is still taken from a proxy that ends it by closing.
A refusal that is cut is sent again too: it used to become a final `HTTP_410` or the like, without its code. The server refuses a stream over HTTP/1.0 with `HTTP_TOO_OLD`.

**Cost.** Downloads, exports and backups no longer pass a proxy that speaks HTTP/1.0, as nginx may by default. The refusal names the setting.

**Tests.** `BrokenRepliesTest` and Python's `test_broken_replies` cut a reply at *every* byte, which is how the cut refusals showed. `ApiServerTest.aStreamIsRefusedWhereItsEndCouldNotBeToldFromABreak`.
