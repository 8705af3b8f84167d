# An oversized reply on a trunk failed every call on it

**Found by** a model reading `Trunk`.

**Cause.** gRPC ends a stream at a message over the receiver's limit. Every call on it then got the final `MESSAGE_TOO_LARGE`.

**Fix.** The limit follows the caller's heap, so each call states it, and the server fails that call alone.

**Test.** `TrunkTest.anOversizedReplyFailsOnlyItsOwnCall`.
