# clients11, a lead: a `ZonedDateTime` as a parameter threw from reflection

**Found by** a model testing the clients. The Java client threw `InaccessibleObjectException`.

**Cause.** The JSON library takes a class that it doesn't know for a bean.

**Fix.** Dates and timestamps of `java.time` are sent as ISO text, with seconds and without the zone's name.

**Cost.** None.

**Test.** `ParameterValuesTest.timesAreSentAsIsoText`.
