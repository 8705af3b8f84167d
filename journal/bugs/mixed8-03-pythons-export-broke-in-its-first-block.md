# mixed8/03: Python didn't resume a removed version if the break came in its first MiB

**Found by** a model testing the fix of record7/01.

**How it showed.** With `rm` at the break, an export that was cut at 1.2 MB ended whole, and one cut at 0.9 MB raised `NO_SUCH_DOCUMENT`.

**Cause.** The client notes a reply's headers once it has a byte of the body. It read 1 MiB at a time, and a read of chunks that breaks off returns nothing. Our test had cut only a reply with a length, whose read returns what it has.

**Fix.** The first read is of one byte.

**Cost.** One more write.

**Test.** `test_so_does_one_that_breaks_inside_its_first_chunk`.
