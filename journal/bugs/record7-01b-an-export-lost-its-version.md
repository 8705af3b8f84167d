# record7/01, second part: a broken export couldn't go on once its version was removed

**Found by** a model checking the record of requests under faults. An earlier one had read it in the code.

**How it showed.** Midway through `export --version N`, retention replaced the version and the coordinator was killed. The command exited 1 with `NO_SUCH_VERSION` and a partial file. Either alone did no harm.

**Cause.** The retry named the version by its number, which was no longer listed, though the dead coordinator's hold kept its files.

**Fix.** An export's reply names those files in the header `Spinecut-Resume`, and both clients send it back. If the name is gone, the coordinator checks that the files are that version's, and holds them.
The catalog has no way from a removed version's number to its files, and adding one would have changed its format.

**What is left.** The retry must come while the files are held, which is about a minute. A client of an earlier release doesn't send the header.
A model testing the fix found that this minute also runs out for a reader that pauses for 200 s, since the API drops an idle connection after 120 s (mixed8/05). It found mixed8/02 and 03 too.

**Cost.** One header. Nothing else without a fault.

**Test.** `SlowExportTest.anExportThatBrokeOff…`, and in both clients the test that an export goes on with the version that it began with.
