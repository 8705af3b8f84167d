# libs/06: a redirect reached another file

**Found by** a model testing the use of libraries and outside services.

**Symptom.** `Location: ?ticket=1` stored the folder's index in the file's place. Names with a combining accent, and a `Location` in raw UTF-8, gave `NO_SUCH_SOURCE`.

**Cause.** `URI.resolve` follows RFC 2396, and `URI.toASCIIString` composes accents. The test showed a third fault: `resolve` merges double slashes, which name other keys in a store.

**Fix.** `Urls` escapes bytes as they are, and resolves as RFC 3986 does, with Jetty's removal of dots.

**Cost.** None.

**Test.** `RemoteFilesTest.aRedirectLeadsWhereItSays`.
