# projections/01: a numeric key kept its spelling on a projection

**Found by** a model testing projections. With `{"price":9.50}`, `string($k)` after `group by $k := $r/price` gave `9.5` on the source and `9.50` on the projection.

**Cause.** The rewrite bound the key to the value of its copy. `group by` gives the number, without its spelling. The random queries missed it: their keys were all written as they print, or in two ways, which a build refuses.

**Fix.** The build asks whether any numeric key is written otherwise than it prints. The rewrite then binds `number(.)`.

**Test.** `ProjectionsTest.aKeyThatIsANumberIsSpelledAsItPrints`. The random documents now have such keys, and the grammar uses a key in fifteen more ways.
