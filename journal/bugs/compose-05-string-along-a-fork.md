# compose/05: a string of one of two fixed nodes, chosen for each group or word, gave 500

**Found by** a model testing composed queries against Saxon.

**Symptom.** `let $t := if (count($p) > 1) then /f/thread[1] else /f/thread[2] return $t/@id` ended in "an operator on the document's rows was used
outside a sink".

**Cause.** Where two branches meet, `Nearest` lets the row in hand stand in for the target, by its position. A group or a word has none.

**Fix.** Each of the route's cases ([compose/11](compose-11-walk-from-groups-or-words.md)) carries its own string, and the row in hand chooses among
them.

**Cost.** None for routes that start on nodes.

**Tests.** `ExamplesTest`, in `composed.xml.xq`. On the last release the three cases that bind `$t` throw.
