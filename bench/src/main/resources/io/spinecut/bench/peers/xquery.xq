-- The reference queries for Saxon and BaseX. Formulation.java describes the notation.

== Q1 as written
count(//$1/$2[@w > $3])

== Q1 by value
-- Equality with a set of strings lets BaseX use its index of attributes.
let \$values := ($3 + 1 to 1000) ! string() return count(//$2[@w = \$values][parent::$1])

== Q2 outermost
sum(for \$top in outermost(//$1[@w > $2]) return count(\$top//$3))

== Q3 recursive
declare function local:best(\$node as element(), \$above as xs:integer) as xs:integer? {
  let \$w := xs:integer(\$node/@w)
  return max((if (\$w > $1 or empty(\$node/*)) then \$above + \$w else (), \$node/*/local:best(., \$above + \$w)))
};
local:best(/*, 0)

== Q4 upward
count(//$2[@w > $3]/ancestor::$1)

== Q4 by value
let \$values := ($3 + 1 to 1000) ! string() return count(//$2[@w = \$values]/ancestor::$1)
