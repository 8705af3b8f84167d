# leads/01: reading on after "the document has a new version" gave that version's bytes

**Found by** a model reading the clients. It was a lead, without a script, until a test showed it.

**How it showed.** A Java export broke off, and the document had changed. The read threw, rightly. A caller that read again got the rest of the *new* version, with no further error.
The same followed any read that had given up in the middle of a resume.

**Cause.** `ResumingStream` took the checksum to compare with from the current reply at the start of each read, and assumed that this reply was in step.

**Fix.** It keeps the checksum of what the caller has, and a reply counts as in step only once it has matched that.

**Cost.** None.

**Test.** `BrokenRepliesTest.readingOnAfterANewVersionNeverGivesItsBytes`.
