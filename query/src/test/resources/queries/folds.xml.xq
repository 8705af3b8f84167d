(: What a recursion goes through keeps its order and its repeats. :)
declare function local:f($n) { $n/@w + sum(for $c at $i in reverse($n/*) where $i = 1 return local:f($c)) };
local:f(/*)  (: => 100001 :)
declare function local:f($n) { $n/@w + sum(reverse($n/*) ! (if (position() = 1) then local:f(.) else 0)) };
local:f(/*)  (: => 100001 :)
declare function local:f($n) {
  $n/@w + sum(for $c at $i in (for $x in $n/* order by number($x/@w) descending return $x) where $i <= 2 return local:f($c)) };
local:f(/*)  (: => 110001 :)
declare function local:f($n) { $n/@w + sum(for $c at $i in ($n/b, $n/a) where $i = 1 return local:f($c)) };
local:f(/*)  (: => 10001 :)
declare function local:f($n) { max((0, for $c at $i in ($n/*, $n/a) return $i + local:f($c))) };
local:f(/*)  (: => 7 :)
declare function local:f($n) { $n/@w + sum(for $c in ($n/b, $n/a) return local:f($c)) };
local:f(/*)  (: => 111111 :)
declare function local:f($n) { $n/@w + sum(for $c in ($n/*, $n/a) return local:f($c)) };
local:f(/*)  (: => error NOT_A_FOLD :)
declare function local:f($n) { 1 + sum($n/*/local:f(.)) }; local:f((/*, /*))  (: => error MORE_THAN_ONE :)

(: A predicate that recurses counts positions in its own step. :)
declare function local:f($n) { $n/@ok or $n/*/*[position() = 1 and local:f(.)] };
count(/r[local:f(.)])  (: => 1 :)
declare function local:f($n) { $n/@ok or $n/*/*[position() = 3 and local:f(.)] };
count(/r[local:f(.)])  (: => 0 :)
declare function local:f($n) { $n/@ok or $n/*/*[last() = 1 and local:f(.)] };
count(/r[local:f(.)])  (: => 1 :)

(: An empty result is neither true nor false. :)
declare function local:f($n) { if ($n/*) then local:f($n/*[1]) != local:f($n/*[last()]) else $n/@on eq 'y' };
local:f(/r/a[1]), count(//*/local:f(.)), count(//*[local:f(.) = false()])  (: => false; 4; 3 :)
declare function local:f($n) { if ($n/*) then local:f($n/*[last()]) eq true() else $n/@on eq 'y' };
//*[*]/[name(), local:f(.)]  (: => r, ; a, true; b,  :)

(: Several nodes may stand where one number does, if only one of them gives any. :)
declare function local:f($n) { if ($n/b) then 1 + $n/*/(if (self::b) then local:f(.) else ()) else 0 };
local:f(/*)  (: => 1 :)
declare function local:f($n) { if ($n/b) then 1 + $n/*/(if (self::a) then local:f(.) else ()) else 0 };
local:f(/*)  (: => error MORE_THAN_ONE :)
