# update/01: a column's type kept the places of deleted numbers

**Found** while updates were compared with ingests of the edited text. After an update had removed a name's only numbers with a fraction, Arrow and Parquet still gave its column those decimal places. The values were the same.

**Cause.** The census has the most places that a name's numbers have, and `Tally.replace` never lowered that.

**Fix.** The places are treated like an end of the range: in doubt if the old chunks had the most and the new ones haven't. Further chunks are then read until that many turn up. It had been put off in the belief that the sealer counts places otherwise than an update does, but it scales a column's ends to the column's most places.

**Cost.** An update that removes the last such number reads the whole document once.

**Test.** `UpdateTest.aNameKeepsOnlyTheDecimalPlacesOfTheNumbersThatAreLeft`.
