# clients7/01: a `DELETE` that named its version in the body removed every version

**Found by** a model testing the API with `curl`.

**How it showed.** `curl -X DELETE …/documents/d -d '{"version": 1}'` got 200, and the document was gone. The other way round, `PUT /v1/queries/ID?version=1` answered from the latest version.

**Cause.** Each route looked for `version` in one part of the request, and took its absence there for "all" or "the latest".

**Fix.** The removal refuses a body, unless its first 4 KiB are blank or `{}`. A first try refused any long body, which broke the test of a client that leaves with its body unread. A query and an export of subtrees refuse `version` in the URL.

**Cost.** A program that sent either, to no effect, now gets 400.

**Test.** `ClusterQueriesTest.aVersionInTheWrongPartOfARequestIsNotTakenForNone`.
