# Twin tiles could share a salt

**What was wrong.** A tile's salt was the CRC-32C of its parts' CRC-32Cs. CRCs are linear: the same change *u* bytes before the end of one part and *u* + 4 before the end of the next cancels.
Two tiles that differed only so had one salt, and a part of one that a disk misplaced into the other would have passed its check. No release wrote such salts.

**How we knew.** A reviewer saw it in the code. `TileOutputTest` builds such a pair.

**The fix.** The salt is an xxHash32 of the checksums. Readers take it from the header, so they didn't change.

`ChunkBytesTest` had been weakened when the salt came. It now asserts that reading a planted part fails as corruption, and that real twins have different salts, which the planted twin assumes.
