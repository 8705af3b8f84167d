# engine4/02: nested `replace` calls outlived their cancel

**Found by** a model testing the engine.

**How it showed.** Five nested `replace(x, '.', '$0$0$0$0$0$0$0$0')` for one node of 30,000 kept every worker busy for minutes after they were cancelled.

**Cause.** Since answers2/08 each row may make 256 KiB. The lengths were computed for every row with that name, and a task asked whether it was cancelled only between tiles.

**Fix.** Such a `replace` reads only the wanted rows. And wherever a row reads or makes a value of over 256 bytes, the task asks (`Cancellation.pollIfLong`): in changes, tests and measures of strings,
functions of rows, lists of words, and long numbers. Those had the same fault with one long value that all rows share, as in `contains(../@text, @word)`.

**Cost.** A comparison for each such row. It wasn't measured.

**Tests.** `CancelTest`, which counts the questions and so needs no clock.
