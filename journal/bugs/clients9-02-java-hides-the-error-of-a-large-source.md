# clients9/02: the Java client lost a refusal with over 64 MiB left to send

**Found by** a model testing the clients. A longer source under a used ID got `UNREACHABLE` for ever, and a bad line among several files was reported without its file.

**Cause.** The coordinator reads 64 MiB after a refusal, and closes. The client's write fails, and it learns only what the upload's record has. That had the error before its file was named,
and has nothing about other bytes under a committed ID.

**Fix.** The record gets the error with its file. After `SOURCE_CHANGED`, a body without a length is read to its end. Python gives a length and reads the reply after a failed write, so it is still refused early.

**Cost.** Such a source is sent once in full.

**Test.** `LateWritesTest.aRefusalReachesAClientThatHasMuchLeftToSend`.
