# leads: "use another ID" could append twice

**Found by** a model reading the code. 

**Cause.** The coordinator gave that advice while the ID's first append could still commit.

**Fix.** It names the upload to finish or abort. Aborting it unasked was rejected: one mistaken request would drop hours of saved work.

**Cost.** None.

**Test.** `RivalRequestsTest.anOpenAppendIsNotAnsweredWithTheAdviceToSendItAgain`.
