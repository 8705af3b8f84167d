# console/01: History showed one query's parameters above another's answer

**Found by** a model testing the console.

**Symptom.** After runs with `{"least": 900}` and 5, choosing the first showed 5 in the form above the answer for 900.

**Cause.** The form kept its parameters whenever the query's text was the same. The API gives a past query's parameters only abridged.

**Fix.** The tab keeps what it sent under each ID, up to a million characters in all. Any other past query comes with an empty field, and its answer lists the abridged values.

**Cost.** None. Long values that were sent from another tab or client still can't be got back; that needs a route which returns them.

**Test.** "a past query comes back with its own parameters", in `console.test.js`.
