(: A group that is dropped takes its members with it. :)
for $x in (for $p in //post group by $a := $p/@author where count($p) > 1 return $p)
order by $x/@lang return string($x/@id)  (: => 1; 3 :)
for $x in (for $p in //post group by $a := $p/@author where count($p) > 1 return $p)
group by $l := $x/@lang return [$l, count($x)]  (: => en, 1; fr, 1 :)
for $p in //post group by $a := $p/@author where $a = 'ann'
for $x in $p order by $x/@lang return string($x/@id)  (: => 1; 3 :)
sort((for $p in //post group by $a := $p/@author return if (count($p) > 1) then $p else ()) ! string(@lang))  (: => en; fr :)
(for $p in //post group by $a := $p/@author where count($p) = 1 return $p)/../@id/string()  (: => t1 :)
for $p in //post group by $k := 1 where count($p) > 100 return $p[1]/(/f/thread)/string(@id)  (: => :)
for $p in //post group by $k := 1 return $p[100]/root()/f/thread/string(@id)  (: => :)
for $p in //post group by $k := 1 return $p[3]/root()/f/thread/string(@id)  (: => t1; t2 :)
let $t := /f/thread[1] for $p in //post where $p/@author = 'zed' group by $k := 1
return $t[1]/post/string(@text)  (: => :)

(: A sorted, grouped or distinct sequence is empty where nothing asks for it. :)
count(//post[@author = (for $t in //thread[@lang = 'fr'] return distinct-values(//@author))])  (: => 0 :)
count(//post[@author = /f[@open]/distinct-values(//@author)])  (: => 0 :)
count(//post[@author = /f/distinct-values(//@author)])  (: => 3 :)
distinct-values(for $t in //thread[@lang = 'fr'] return distinct-values(//@author))  (: => :)
max(for $t in //thread[@lang = 'fr'] return (for $p in //post order by $p/@id return string($p/@author)))  (: => :)
let $d := distinct-values(//@author) let $n := count(//post) where $n > 100
for $x in $d order by $x return $x  (: => :)

(: A single value is one member. :)
for $v in (for $p in //post order by $p/@lang return string($p/@id))[position() <= 1]
group by $k := 'a' return [string-join($v, ','), count($v[position() <= 3])]  (: => 2, 1 :)
for $v in max(//post/@id) group by $k := $v return $v  (: => 3 :)
for $v in 5 group by $k := 1 return [$v[1], $v[2], count($v)]  (: => 5, , 1 :)

(: Guards reach the members of groups within groups. :)
for $r in //post group by $k := $r/@kind, $a := $r/@author group by $k
return [$k, count($a), if ($k = 'price') then max($r/@v) else ()]  (: => label, 1, ; price, 2, 7 :)
for $r in //post group by $k := $r/@kind, $a := $r/@author group by $k
where $k = 'price' return [$k, max($r/@v)]  (: => price, 7 :)
for $r in //post group by $k := $r/@kind, $a := $r/@author group by $k
return [$k, max($r/@v)]  (: => error NOT_A_NUMBER :)
let $g := (for $r in //post group by $k := $r/@kind return $r/@v)
return if (count(//post) > 5) then sum($g) else 0  (: => 0 :)

(: A condition on groups or words chooses among nodes. :)
for $p in //post group by $a := $p/@author
let $t := if (count($p) > 1) then /f/thread[1] else /f/thread[2] return [$a, $t/@id]  (: => ann, t1; bob, t2 :)
for $w in //post/tokenize(@text)
let $t := if ($w = 'a') then /f/thread[1] else /f/thread[2] return string($t/@id)  (: => t1; t2; t1; t2; t1 :)
for $p in //post, $w in tokenize($p/@text)
let $t := if ($w = 'a') then $p else $p/.. return string($t/@id)  (: => 1; t1; 1; t1; 3 :)
for $w in //post/tokenize(@text)
return count(((if ($w = 'a') then //post else //thread)/..)[2])  (: => 1; 0; 1; 0; 1 :)
for $p in //post group by $a := $p/@author
return [$a, count((if (count($p) > 1) then //post else //thread)/..)]  (: => ann, 2; bob, 1 :)
for $p in //post group by $a := $p/@author
return [$a, count(//* except (if (count($p) > 1) then //post else //thread))]  (: => ann, 3; bob, 4 :)
for $p in //post group by $a := $p/@author
return [$a, string(((if (count($p) > 1) then //post else //thread)/ancestor-or-self::*)[3]/@id)]  (: => ann, 1; bob, t2 :)

(: Members share a node once, in whichever zones their key is written. :)
for $p in //post group by $t := xs:dateTime($p/@at)
return [count($p), count($p/..), sum($p/../@views), count($p/../post)]  (: => 3, 2, 11, 3 :)

(: In min and max a node's value is a number, whatever else might have been there. :)
max(//post/(@s, '0')[1]), min(//post/(if (@s) then @s else ''))  (: => 10; 2 :)
max((//post/@s, //q/string())), max((//q/@s, //post/string(@s)))  (: => 10; 9 :)
for $p in //post group by $k := $p/@author return max($p/(@s, '0')[1])  (: => 9; 10 :)
max(//post/(if (not(@d)) then 0 else xs:date(@d)))  (: => 2026-02-01 :)
max(//*/(@s, '0')[1])  (: => error TYPE_ERROR :)
max((0, //post/xs:date(@d)))  (: => error TYPE_ERROR :)
max((//post/xs:date(@d), //post/xs:dateTime(@at)))  (: => error TYPE_ERROR :)

(: A node's sorted children can be numbered. :)
//thread/string-join(for $p at $i in (for $x in post order by $x/@lang return $x) return concat($i, $p/@lang))  (: => 1de2en; 1fr :)

(: Rows that can't occur take no keys from words or groups. :)
for $w in //post/tokenize(@text) where false() return //post/tokenize(@text)  (: => :)
if (3 < 0) then (for $v in 1 group by $k := 'a' return tokenize('b a')) else ()  (: => :)

(: NaN equals nothing, and is no bound. :)
count(//*[number(@none) = ancestor::*/number(@none)])  (: => 0 :)
//thread/(post/number(@v) = ../thread/post/number(@v))  (: => true; false :)
//post/substring(@author, number(if (@s > 5) then 2 else ()))  (: => nn; ob;  :)

(: Sums go through two groupings. :)
for $p in //post group by $a := $p/@author, $k := $p/@kind group by $a
return [$a, count($p/@s), sum($p/@s)]  (: => ann, 2, 11; bob, 1, 10 :)

(: A node of a dropped group isn't serialized, so nothing is inside it. :)
for $e in //* group by $n := name($e) where $n = 'post' return count($e/serialize(.))  (: => 3 :)

(: A step that gives only nodes gives each once, in document order, whatever else it might have given. :)
count(//post/(.., 0)[1]), sum(//post/(../@views, 0)[1])  (: => 2; 11 :)
string-join(reverse(//post)/(@id, 'x')[1]), string-join(reverse(//post)/(@none, 'x')[1])  (: => 123; xxx :)
count((for $p in //post order by $p/@lang return $p)/(.., 0)[1])  (: => 2 :)
for $p in //post group by $k := $p/@kind return sum($p/(../@views, 0)[1])  (: => 1; 10 :)

(: A maximum that may be a number or a string is an operand like any other. :)
count(//post[max((@none, string(@id))) = '2']), //post/max((@none, string(@id))) = '2'  (: => 1; true :)
string-join(//post/concat(max((@none, string(@id))), '!')), sum(//post/number(max((@id, @none/string()))))  (: => 1!2!3!; 6 :)
string-join(for $p in //post order by max(($p/@none, string($p/@id))) descending return $p/@id)  (: => 321 :)
count(//post[max((@id, @none/string())) = '2'])  (: => error TYPE_ERROR :)

(: Any list of literals can be sorted. :)
sort((3, -1, 2)), sort((true(), false()))  (: => -1; 2; 3; false; true :)

(: NaN passes through a recursion, but for where its other operand is absent. :)
declare function local:f($n) { (if ($n/@id = '2') then number('x') else 1) + sum($n/*/local:f(.)) };
local:f(/*), //post/(local:f(.) > 0)  (: => NaN; true; false; true :)
declare function local:f($n) { sum($n/*/(local:f(.) + @none)) + (if ($n/@id) then number('x') else 1) };
local:f(/*)  (: => 1 :)
declare function local:f($n) { number($n/@none) + sum($n/a/b/c/local:f(.)) + sum($n/d/e/f/local:f(.)) };
local:f(/*)  (: => NaN :)

(: A replacement makes a text only so much longer as it is longer than a match. :)
(//post)[1]/replace(replace(@author, 'ann', 'Ann of the United States'), 'bob', 'Bob of the United Kingdom')  (: => Ann of the United States :)

(: A group's number has as many digits as name a group. :)
replace('a1b', '(\d)', '$100'), replace('abcdefghij', '(a)(b)(c)(d)(e)(f)(g)(h)(i)(j)', '$10$11')  (: => a100b; ja1 :)

(: A value of a node that others share can be sorted like one's own. :)
for $v in //post/(../string(@id)) order by $v descending return $v  (: => t2; t1; t1 :)

(: A group's one distinct value can be measured and searched. :)
for $p in //post group by $a := $p/@author
return [string-length(distinct-values($p/@author)), contains(distinct-values($p/@author), 'n')]  (: => 3, true; 3, false :)
let $unused := 1 div count(//absent) return 1 (: => 1 :)
let $n := 2 return count(//*/ancestor::*[$n]) = count(//*/ancestor::*[2]) (: => true :)
let $n := 2 return count(//*/ancestor::*[position() <= $n]) = count(//*/ancestor::*[position() <= 2]) (: => true :)
