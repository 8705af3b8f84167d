# clients7/02: a resumed `curl -C N -T file` stored the file's tail as a version

**Found by** a model testing the API with `curl`.

**How it showed.** The last 40 of 100 JSON lines became the latest version, with 201.

**Cause.** Nothing read `Content-Range`.

**Fix.** `PUT /v1/documents/{name}` refuses the header unless it names the whole file. A range of an upload at offset 0 refuses one that starts elsewhere.

**Left.** `If-None-Match` is not read either. The manual doesn't offer it.

**Cost.** None.

**Test.** `ClusterQueriesTest.aPartOfAFileIsNotStoredAsTheWhole`.
