# files/02: a DTD file that declared ISO-8859-1 but was saved as UTF-8 garbled the document

**Found by** a model testing files as users save them.

**Symptom.** Exit 0, and `ZÃ¼rich` for every use of the entity. Three other DTD files that the table of encodings accepts were refused.

**Cause.** A DTD file was decoded by commons-io's lenient `XmlStreamReader`, in which the declaration wins over the mark and nothing looks for UTF-8. Documents had rules of their own.

**Fix.** `DtdFile` uses a document's code: `Encodings.marked`, the declaration, and `Transcoder`. The same mistake in an internal subset was refused as "the DOCTYPE doesn't end",
because a transcoded stream ends at its first bad byte. It is now `BAD_ENCODING` at that byte.

**Cost.** A DTD file in an encoding that documents can't have, such as ISO-2022-JP, is now refused too.

**Tests.** `EncodingTest.readsWhatIsSaved` and `refusesWhatItCannotReadRight` run each of their cases on a DTD file as well.
