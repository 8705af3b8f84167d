# connectors, a lead: a form's field was stored as a source

**Found by** a model reading the connectors. `curl -X PUT -F append=true -F source=@a.jsonl` replaced the document, with `true` as a record.

**Cause.** `FormParts` took every part for a source.

**Fix.** A part must have a file name, or be named `source`. Any other refuses the request.

**Cost.** A program that sends nameless parts under another field must rename them.

**Test.** `LateWritesTest.aFormsFieldIsNoSource`.
