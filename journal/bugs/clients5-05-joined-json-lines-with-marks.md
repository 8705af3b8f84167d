# clients5/05: joined JSON Lines files were refused at the second byte-order mark

**Found by** a model testing files as users save them.

**How it showed.** Two files with byte-order marks were each read, but not once `cat` had joined them.

**Cause.** A mark was passed over only at the start of the source.

**Fix.** It may also stand between two values of JSON Lines. It is still refused inside brackets, and right after a number, a literal or a comma.

**Cost.** One comparison for each record.

**Test.** `EncodingTest.readsJoinedJsonLinesThatEachHaveAMark`, at every cut.
