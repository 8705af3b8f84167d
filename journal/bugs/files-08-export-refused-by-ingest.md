# files/08: an export could pass the limits that its source kept

**Found by** a model testing files.

**Symptom.** 5.6 MB of JSON in an attribute with single quotes was exported as 18 MB, and a key of 3,000 `\b` as 18 KB. Ingest refused both exports with `TOO_LONG`.

**Cause.** The limits count bytes as they are spelled, and the writers spelled some characters with up to six times as many as a source needs.

**Fix.** JSON uses `\b` and `\f`. Once a tag's values pass 1 KiB, XML takes the quote that a value has fewer of, and spells it in five bytes, which no source can beat.
Choosing the quote isn't enough by itself, since `&quot;` is a byte longer than a source's `&#34;`. Shorter tags are written as before, so that ordinary exports keep their bytes.

**Cost.** One more pass over long attribute values, and other bytes for the same nodes in the cases above.

**Tags that entities filled** can have no spelling within 16 MiB that does without a DTD, and an export starts before it has seen its longest tag, so it can't declare entities.
So ingest now counts a reference of up to five bytes as one (`Limits.countedBytes`). Taking four bytes off for each `&` would be simpler, but the count could then fall, and the verdict would depend on the cut.
A tag may so take 80 MiB on a coordinator and a worker. The coordinator asks for that memory first, and only a source that is dense with references makes it read past 17 MiB.

**Left.** Defaults and `--path` add attributes past the limits on a source, and up to 300 KiB of quotes and spaces count in a tag. An element that is so close to 16 MiB or 60,000 attributes may not read back.
The room beyond those limits is what the stored format keeps for the next DTD's defaults, so raising them only moves the edge.

**Tests.** `SourceLimitsTest`: `anExportKeepsTheLimitsThatItsSourceKept`, `aTagThatEntitiesFilledReadsBack` and `aShortReferenceInATagCountsAsOneByte`. `aTagThatDefaultsOverfilledReadsBack` is expected to fail.
