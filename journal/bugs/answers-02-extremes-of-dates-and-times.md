# answers/02: `min` and `max` of dates beside times or numbers gave values that were in no input

**Found by** a model testing answers against Saxon and Python.

**Symptom.** `max((0, //r/xs:date(@due)))` was 1768172400.206.

**Cause.** It is the cause of [compose/08](compose-08-extremes-of-mixed-types.md), found again.

**Fix.** The same.

**Cost.** None.

**Tests.** `ExamplesTest`, in `composed.xml.xq`.
