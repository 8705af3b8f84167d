# leads-clients/06: each download that broke off logged a stack trace

**Found by** a model testing the clients.

**How it showed.** `ERROR Javalin … IllegalStateException: s=HANDLING rs=COMPLETED os=ABORTED`.

**Cause.** Jetty reports an aborted request as asynchronous, and Javalin then asks for an asynchronous context that isn't there.

**Fix.** A filter says that no request is asynchronous, which holds for every route.

**Cost.** One small object for each request.

**Test.** `ApiServerTest.aStreamThatBreaksOffIsNotLoggedAsAFault`.
