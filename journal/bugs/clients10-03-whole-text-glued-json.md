# clients10/03: "Whole text" glued a JSON array's values together

**Found by** a model testing the clients.

**Symptom.** The console showed `[1,2,3,…]` as `123456789101112…`. The button did nothing for an element whose attribute was cut.

**Cause.** The fix of console/03 asked for `string(node)`, and was tested only on an XML leaf. What a page shows of an array or an object is its JSON text.

**Fix.** Arrays and objects are asked for with `serialize`. Attributes come from a page with `whole=true`, and the text is asked for only if it was cut.

**Cost.** One more query for an element with attributes.

**Tests.** "a long array stays JSON when it is read to its end" and "a long attribute can be read to its end", in a browser. Both failed before the fix.
