# A batch of appends accepted what is refused alone

**Found by** a model that tried to break group commit, before any release had it.

**How it showed.** Beside other writers, an empty body and XML with a malformed comment before its root were acknowledged. Alone, each was refused.

**Cause.** A batch is joined as several sources are, and an append is tried alone only if that fails. Joining passes over an empty source, and only skims what stands outside a later root.

**Fix.** Such texts take no part in a batch. Tokenizing each append first would catch them too, but doubles that work for all. The test is `AppendBatchesTest`.
