# dates/01: a date was shown with a time of day

**Found by** a model testing the language, as a lead.

**How it showed.** `format-date(xs:date('2026-04-10'), '[H]:[m]')` gave `0:00`. The standard has an error.

**Cause.** Both functions read any date as seconds on its own clock.

**Fix.** A picture with a time of day is a `TYPE_ERROR` for an `xs:date`, and `format-date` wants a text that has one. A day's text is still midnight to `format-dateTime`, as it is to `hours-from-dateTime`.

**Cost.** None.

**Test.** `instants.jsonl.xq`.
