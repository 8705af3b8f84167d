# stress/08: the audit log missed a fetched answer that is an error

**Found by** a model testing the limits.

**How it showed.** Three fetches of a `NOT_A_NUMBER` that quoted the document left no line. Nor did a `PATCH` that matched no route.

**Cause.** A `GET` was logged only if its handler had named a document, and the error was thrown before that.

**Fix.** The routes that fetch an answer name the document and version when they end in such an error. A request that matches no route is logged too, if it has a valid token and isn't a `GET`.

**Cost.** One more catalog read for each such error.

**Test.** `ClusterAccessTest.theAuditLogSays…`.
