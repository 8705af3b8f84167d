# A node that pairs had to ask for was read before it came

**Symptom.** Listing nodes from a join's pairs sometimes failed with "a superstep's message is malformed". The random joins met it once in 600 cases, and a list of odd joins three times.

**Cause.** An object went from a side to its pairs as two columns: whether it is there, and its bytes. It failed only in the plan that doesn't hope and with some exchange settings, from which we infer the rest. Both columns were look-ups there. The first table was small and was broadcast. The second had to be asked for,
and a task's first run takes every such key to be absent. So it decoded an empty string.

**Fix.** The bytes alone say whether there is an object (`AsBytes.unpack`). An operator has to be total even where two look-ups disagree.

**Test.** `RandomExchangesTest.pairsCanAskForTheNodesThatTheyShow`.
