# stress/04: one file of 470 KB ended three voters

**Found by** a model stressing the cluster.

**Symptom.** A parameter entity of 200,000 spaces, used 90,000 times. Its coordinator ran out of heap, and the command failed over until the catalog had no majority.
Four plain DTDs of 16 MB at once also ended a node, and 100,000 attributes on one element were still being parsed after 70 s.

**Cause.** The JDK's limits don't count what parameter entities expand to. Nothing counted a DTD's parse at all, and it ran on a carrier thread of the HTTP server.

**Fix.**
- `ParameterExpansion` adds up each entity's uses when it is declared, and refuses past 16 MiB. Counting in SAX's `startEntity`, as first suggested, would miss references inside a declaration, which aren't reported.
- The parse announces its memory first, and `MarkupMemory` admits it: a quarter of the heap for all uploads, or half for one alone. A supplied DTD is admitted before it is received.
- The JDK expands a default attribute silently, up to a limit that must be set beforehand. That limit now starts at the DTD's size, and is raised fourfold as often as needed, each time with its memory.
- One element may have 10,000 declared attributes, since the parser's time is quadratic in them. All declarations together may take 24 MiB: an element's name is stored with each attribute, so 200 KB of DTD could become 144 MB.
- The parse has a thread of its own.

The estimate comes from the smallest heap, of 32 to 256 MB, in which DTDs of 4 MiB were read: white space 32, one long entity 64, element declarations 96, attribute lists 128, empty entities and content models 192.
A flat 32 times the size was the first try. It asked too little for the last two, and would have refused a long text on a small coordinator, so now the marks of declarations are counted too.

**Cost.** Three new limits. A coordinator of 512 MB refuses some DTDs over 5 MiB that it could just read when idle.

**Two ways round it** were closed later. Repeating one of 10,000 declarations 100,000 times took 56 s, and the parser reports no repeats. They are now counted in the text, by their types,
and their number times the most for one element is limited to 200 million, about ten seconds. And the parser follows a reference that starts in one entity and ends outside it, which nothing counted.
That isn't well-formed, and is refused. The first pattern for it took the end of `width CDATA "100%"` for such a start.

**Tests.** `LargeDtdClusterTest`, `MarkupMemoryTest`, and in `SourceLimitsTest` the three limits, `repeatedDeclarationsOfAttributesCount`, `aReferenceMayNotBeSpliced`, `parameterEntitiesCountInsideDeclarationsAndOtherEntities` and `aSmallDtdThatExpandsAsksForItsMemoryFirst`.
