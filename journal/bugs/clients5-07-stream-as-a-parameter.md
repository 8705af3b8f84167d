# clients5/07: a `Stream` as a parameter threw `InaccessibleObjectException`

**Found by** a model testing the Java client.

**How it showed.** The exception was no `ApiException`, and named no parameter.

**Cause.** The JSON writer took the stream for a bean, and looked into the JDK's classes.

**Fix.** A stream or an iterator is a `BAD_PARAMETER` that says to give a list. It isn't read, since a request may be sent twice.

**Cost.** None.

**Test.** `ParameterValuesTest.aValueThatCanBeReadOnlyOnceIsRefused`.
