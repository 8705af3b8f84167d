# libs/09: an object that its store unpacks was cut short, or refused

**Found by** a model testing the use of libraries and outside services.

**Symptom.** From a store that unpacks gzip on the way, a key gave a `NullPointerException`, and a glob gave `SOURCE_CHANGED` or a version cut at the packed length.

**Cause.** No request accepted gzip. A reply's length was assumed to be there, and reading stopped at the listed length with no look at whether the body did.

**Fix.** Requests to a store accept gzip, so it sends the stored bytes. A body must end where its pinned length says. Encodings that can't be told by their first bytes, such as `br`, are refused by name.

**Cost.** None seen. No real store of that kind was tried.

**Tests.** `RemoteFilesTest.aStoreIsAskedForItsBytesAsTheyAreStored`, `aBodyIsNotCutAtItsListedLength` and `anEncodingThatCannotBeUnpackedIsNamed`.
