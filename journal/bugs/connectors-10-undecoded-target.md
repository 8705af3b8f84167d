# connectors/10: `--under` ran a query that couldn't be decoded

**Found** by a model testing the connectors. From a script in ISO-8859-1, `[@name != "Zürich"]` had U+FFFD in it, and the append went under Zürich.

**Cause.** Every other query on the command line goes through `QueryText.decoded`. This one didn't.

**Fix.** It does, and gets `BAD_ENCODING`. That costs nothing.

**Test.** `TablesTest.aTargetThatCouldNotBeDecodedIsRefused`.
