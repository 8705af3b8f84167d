# connectors/02: Ctrl-C in the first second called nothing off

**Found by** a model testing the connectors. `nest`, `query --into` and Python's `nest` exited, and the cluster then replaced the document.

**Cause.** A client could abort only by the upload's name, which first came with a 202, a second into the work.

**Fix.** The clients learn the name from `/begin`, which starts nothing. A shutdown hook runs beside the main thread, so that alone leaves a gap: the hook sees no name, and the main
thread then sends the work. `OnSignal` closes it. The hook sets a flag and then reads the name; the main thread sets the name and then reads the flag.
Both clients now try the abort for 10 s, and Python warns if it fails or comes too late.

From the same tester's leads: a stopped `ingest` printed no ID, and Python's errors had none, so an append of unknown outcome couldn't be repeated safely.
The command now prints it, Python has `error.id`, and Ctrl-C there aborts an ingest whose ID nobody chose.

**Cost.** With no coordinator in reach, Ctrl-C takes 10 s.

**Tests.** In `test_writes.py`: `test_work_that_is_called_off_at_once…` and the two that end in `tells_its_id`.
