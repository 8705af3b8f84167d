# clients/08: the clients waited for ever on a connection that was lost without a reset

This is also the clients' half of clients/07, where a coordinator with a hung disk answered `/health` and nothing else.

**Found by** a model testing the clients.

**How it showed.** A proxy took a request and then dropped that connection in silence. The command line still waited after 100 s, while new queries answered. Python waited 600 s.

**Cause.** An attempt's silence was its *endpoint's*, which any probe resets.

**Fix.** Each attempt also times its own connection, against what its request may need (`Silences`): 10 s past a poll's `wait`, up to minutes for a large upload. A lost attempt stays in the race,
and its successor has twice the time, so work that is only slow still ends. Time spent reading the user's own source doesn't count. Python, which doesn't hedge, moves on and doubles likewise.

TCP keep-alive would have been neater, but `HttpURLConnection` hides its socket, and a proxy answers keep-alives for a connection that it has lost on the other side.

**Cost.** A coordinator that takes over 11 s for a poll has the query started on a second one. An `export --path` whose query takes over five minutes is started again beside the first, then after ten more, and so on.

**Tests.** `BrokenRepliesTest.aConnectionThatIsLostWithoutAResetIsLeft` and `aCoordinatorThatIsHealthyButNeverRepliesIsGivenUp`; Python's test of the first name.
