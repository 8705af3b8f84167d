# A stored projection trusted whichever engine read it

**Found by** a review of the design, by reading. A fix to a key's function would have left old builds with the old groups, and a build that no longer decoded would have failed every query on its document.

**Cause.** Builds carried no revision, and `ProjectionChooser.match` decoded and matched them outside the fall-back to the source.

**Fix.** A build's `Origin` has `Outcomes.ENGINE`, which is raised whenever an answer changes. Those of 0.6.0 have 0. Any other revision's build is never read, is listed as `pending`, and is discarded when the builder takes it up, so users' own come back unasked. Decoding, matching and wishing catch every exception, and a stack overflow.

A number of its own for projections would have saved some builds, but someone would have had to know which fixes can change a key.

**Test.** `ProjectionChooserTest`, `ProjectionBudgetTest.aBuildOfAnotherRevisionIsPending`.

**Cost.** After an upgrade that changes any answer, queries read the source until the projections have been built again.
