# clients/03: a file that was replaced during its ingest gave a version made of both

**Found by** a model testing the clients.

**Symptom.** `mv feed.new feed.jsonl` during `spinecut ingest` of a 280 MB file: exit 0, with 1,400,930 rows of one file and 1,399,070 of the other.

**Cause.** `Source.of(Path)` opened the path again for the head, each range and each retry. Several connections skip the
final checksum when nobody else has begun the upload, on the assumption that one client has one file.

**Fix.** An upload opens the file once (`OpenFile`) and reads it by position, so it finishes the file that it began, as `cat` would.
Every read is followed by a look at the file's size and modification time. A file that is written in place gives `SOURCE_CHANGED`
before any of the new bytes are sent. A source that wraps a file's, as the command's does for a compressed file, still opens the path for a retry, and gets
`SOURCE_CHANGED` if another file is there. The Python client, which checked only the size, now checks the inode and time too.

Two other designs were dropped. A look only before the commit misses a whole `PUT`, which commits when its body ends. Opening the file in `Source.of`
would leak a descriptor, since a source has no `close`, and would make a source that is used twice send stale data.

**Cost.** Two `stat` calls for each read, of 64 to 256 KiB. A file that grows or is touched during its ingest is now refused; it used to be read to wherever it then ended.
Java can't read the time of an open descriptor, so a file that first loses its name and is then rewritten at the same length goes unnoticed.

**Tests.** `UploaderTest.aFileThatAnotherReplacesIsSentToItsEnd`, `aFileThatIsRewrittenInPlaceIsRefused` and `aSourceMadeFromAFileNeverGetsTheFileThatReplacedIt`;
in Python, `test_a_file_that_is_rewritten_in_place_is_never_sent_whole`.
