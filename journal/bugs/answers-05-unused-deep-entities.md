# answers/05: a shallow reference was refused if the DTD declared a longer chain above it

**Found by** a model testing answers, from a lead of the one that tested files.

**Symptom.** With `e0` to `e70` declared as a chain, `&e60;` got `ENTITY_EXPANSION`.

**Cause.** Measuring `e0` passed the limit on nesting, and recorded every entity on the way as boundless.

**Fix.** `Dtd.measure` keeps its own stack. When that passes the limit, only its outermost entity is given up, and the others are measured to their end.
Forgetting the inner ones instead would scan a long text again for each entity that names it.

**Cost.** None. **Test.** `SourceLimitsTest.theEndOfAChainThatIsTooDeepMayStillBeUsed`.
