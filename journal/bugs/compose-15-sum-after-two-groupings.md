# compose/15: `sum($p/@w)` after a second `group by` was refused

**Found by** the composed random queries, as their commonest `AMBIGUOUS_PATH`.

**Symptom.** `… group by $a, $k group by $a return sum($p/@s)` got `AMBIGUOUS_PATH`, though another refusal advises that very form.

**Cause.** Members that are groups were never known to own their nodes.

**Fix.** `Paths.isOwn` looks through them. Listing such a path is still refused: it is in document order, and flattening has only the order of the
inner groups.

**Cost.** None.

**Tests.** `ExamplesTest`, in `composed.xml.xq`.
