# libs/14: a `GET` removed a document

**Found by** a model that read Javalin's source.

**Symptom.** A `GET` with `X-HTTP-Method-Override: DELETE` removed every version. The token's role was checked, but a proxy that passes only `GET`, or repeats it, was wrong about the request.

**Cause.** Javalin routes by that header in place of the method.

**Fix.** `Intake` refuses the header with 400, before Javalin sees it. To hide it instead would answer a `POST` that was meant as a `DELETE` as if it were a `POST`. A search of Javalin 7.3.0's classes found no other header or parameter that changes the method.

**Test.** `ApiServerTest.noHeaderChangesTheMethod`.
