# `convert=false` converted, in silence

`operator/14`, found by a model testing the operator's tools.

**How it showed.** With `-Dspinecut.storage.convert=false` in place of `=0`, a version of release 0.1.0 was converted, which can't be undone. `userBytes=10GB` likewise meant no quota.

**Cause.** Five places used `Long.getLong` or `Integer.getInteger`, which give the default for anything that is not a number.

**Fix.** `Tunings` reads them all, and refuses what is not a number in range. A node of any role reads every one before it starts, and refuses a name that nothing read.

**Cost.** A node that was started with such a slip now stops, with a message that names the property.

**Test.** `NodeTuningsTest`.
