# connectors/05: Python stored a broken download as whole

**Found by** a model testing the connectors. `ingest(name, urlopen(url))` stored half of the rows, and the last with half of its digits. So did a pipe in non-blocking mode.

**Cause.** `shutil.copyfileobj` ends at the first read that gives nothing. `HTTPResponse.read(n)` gives `b""` at a break, and a non-blocking file `None` at a pause.

**Fix.** The copy waits after `None`. At the end it asks a reply of `http.client` or urllib3 how many bytes it still lacks, also through a buffer or a `GzipFile`.
One more `read()`, which the tester suggested, wasn't used: by then the reply has closed itself.

**Elsewhere.** The JDK 25 stream of a URL throws "Premature EOF" on the same reply, and the Java client never ends a body whose source has failed.
In `curl | spinecut ingest -`, the pipe simply ends, and nothing shows the command that `curl` failed.

**Cost.** None.

**Tests.** `test_a_download_that_breaks_off_is_not_stored` and `test_a_pipe_that_does_not_block_is_read_to_its_end`.
