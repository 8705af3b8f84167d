# files/08: an export could pass the limits that its source kept

**Found by** a model testing files.

**Symptom.** 5.6 MB of JSON in an attribute with single quotes was exported as 18 MB, and a key of 3,000 `\b` as 18 KB. Ingest refused both exports with `TOO_LONG`.

**Cause.** The limits count bytes as they are spelled, and the writers spelled some characters with up to six times as many as a source needs.

**Fix.** JSON uses `\b` and `\f`. Once a tag's values pass 1 KiB, XML takes the quote that a value has fewer of, and spells it in five bytes, which no source can beat.
Choosing the quote isn't enough by itself, since `&quot;` is a byte longer than a source's `&#34;`. Shorter tags are written as before, so that ordinary exports keep their bytes.

**Cost.** One more pass over long attribute values, and other bytes for the same nodes in the cases above.

**Left.** A tag that entities or defaults have filled can have no spelling within 16 MiB that does without a DTD. One within 5 KiB of the limit can still pass it.
That can't be mended within the other limits. An export starts before it has seen its longest tag, so it can't declare entities for it. A tag may hold 16 MiB of values, each byte of which may need five,
so ingest would have to take tags of 80 MiB, whole, on a worker of 256. Refusing the source would turn away a document that can be stored and queried.

**Test.** `SourceLimitsTest.anExportKeepsTheLimitsThatItsSourceKept`. `aTagThatEntitiesFilledReadsBack` shows the rest, and is expected to fail.
