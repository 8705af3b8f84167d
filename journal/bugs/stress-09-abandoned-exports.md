# stress/09: the query of an abandoned export couldn't be stopped

**Found by** a model testing the limits.

**How it showed.** 48 clients sent `POST /v1/export` with a slow selection and hung up. The queries ran on and held all of the user's places, and nobody could list or cancel them.

**Cause.** The request's thread simply waited for the query. It had no deadline, nothing renewed its version's hold, and nothing looked at the connection.

**Fix.** That thread now wakes four times a second (`Unrecorded`). It renews the hold, applies the default deadline of an hour, and stops the query if the client has gone.
Jetty doesn't read a connection between a request's body and its reply, so it can't tell of a close. The route reads the connection itself.

**Cost.** A client that closes its sending side while it waits counts as gone. One that sends its next request early gets `Connection: close`, and has to send that again. A selection can't take over an hour.

**Test.** `ClusterResultsTest.theSelectionOfAnExportStopsWhenItsClientHangsUp`. The deadline and the renewal have no test.
