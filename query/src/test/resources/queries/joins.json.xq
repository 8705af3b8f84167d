(: An average leaves out null and blank values :)
avg(for $u in //users/_, $o in //orders/_ where $o/user = $u/id return $o/price)  (: => 5 :)
count(for $u in //users/_, $o in //orders/_ where $o/user = $u/id return $o/price)  (: => 5 :)
(: Loops keep their order, even if the equality needs the last one :)
for $o in //orders/_, $u in //users/_, $i in $o/items/_, $h in $u/homes/_ where $o/user = $u/id
return $i || $h  (: => penh; penw; inkh; inkw :)
for $o in //orders/_, $u in //users/_, $i in $o/items/_, $d in $u/ids/_ where $o/user = $d
return $u/name || $i || $d  (: => annpen1; annink1; cypen1; cypen1.0; cyink1; cyink1.0 :)
for $u in //users/_, $v in //users/_, $h in $u/homes/_, $o in //orders/_
where $o/user = $u/id and $o/to = $v/in return $v/name || $h  (: => annh; annw; bobh; bobw :)
(: A correlation takes each node once :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id group by $all := 1 return corr($u/age, $u/pay)  (: => 0.5 :)
let $buyers := for $u in //users/_, $o in //orders/_ where $o/user = $u/id return $u return corr($buyers/age, $buyers/pay)  (: => 0.5 :)
let $s := reverse(//users/_) return corr($s/age, $s/position())  (: => 0.5 :)
(: After 'group by', arithmetic needs single values, as anywhere else :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in return sum($o/price * $u/rate)  (: => error MORE_THAN_ONE :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id let $p := $o/price, $n := $o/user
group by $c := $u/in return median($p * $n)  (: => error MORE_THAN_ONE :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in return sum($u/age * $u/pay)  (: => error MORE_THAN_ONE :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in where $c = 'xx' return sum($o/price * $u/age)  (: => 50 :)
for $o in //orders/_, $l in $o/lines/_, $u in //users/_ where $u/in = $o/to
group by $k := $l/no return sum($o/price * $l/qty)  (: => 6 :)
(: A 'let' before it has a value for each pair :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id let $x := $o/price * $u/rate
group by $c := $u/in return [sum($x), stddev-pop($x)]  (: => 36, 14; 0, 0 :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id let $x := $o/price div $u/rate
group by $c := $u/in return sum($x)  (: => error DIVISION_BY_ZERO :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id and $u/rate > 0 let $x := $o/price div $u/rate
group by $c := $u/in return sum($x)  (: => 3 :)
let $all := //orders/_ for $u in //users/_, $o in $all where $o/user = $u/id let $x := $o/price * $u/rate
group by $c := $u/in return sum($x)  (: => 36; 0 :)
for $u in //users/_, $o in (//orders/_ | //returns/_) where $o/user = $u/id let $x := $o/price * $u/rate
group by $c := $u/in return sum($x)  (: => 36; 0 :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id let $x := round($o/price div $u/age, 1)
group by $c := $u/in return sum($x)  (: => 0.4; 0.5 :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id let $x := $o/price * $o/user
group by $c := $u/in return [sum($x), median($x)]  (: => 18, 9; 15, 15 :)
(: So has a weight, while a path from the group has each node once, wherever it stands :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in let $x := $v/age * $u/pay, $w := $u/pay group by $c := $u/in where $c = 'nz'
return [sum($x), sum($w), sum($x) div sum($w), sum($x) * (1 div sum($w))]  (: => 2000, 80, 25, 25 :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in let $x := $v/age * $u/pay group by $c := $u/in where $c = 'nz'
return [sum($x), sum($u/pay), sum($x) div sum($u/pay), sum($x) div sum($u ! pay)]  (: => 2000, 40, 50, 25 :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz'
return sum($v/age * $u/pay) div sum($u/pay)  (: => error MORE_THAN_ONE :)
(: Going on from a join's result :)
for $u in (for $o in //orders/_ return (//users/_[id = $o/user])[1])
order by $u/age return string($u/name)  (: => cy; ann; ann; ann; bob :)
for $u in (let $s := //users/_ for $x at $i in $s return $s[$i idiv 2])
group by $n := $u/name return [$n, count($u)]  (: => ann, 2 :)
for $x in (for $u in //users/_, $o in //orders/_ where $o/user = $u/id group by $c := $u/in return $u)
order by $x/age return string($x/name)  (: => cy; ann; ann; ann; bob :)
for $u in //users/_, $o in reverse(//orders/_[user = $u/id])
group by $k := $o/user return string-join($o/string(price), '+')  (: => ++2; 8; 5 :)
let $found := for $k in distinct-values(//user) return //users/_[id = $k]
for $u in $found order by $u/age return string($u/name)  (: => cy; ann; bob :)
let $found := for $k in distinct-values(//user) return //users/_[id = $k]
for $u in $found group by $c := $u/in return [$c, count($u)]  (: => nz, 2; xx, 1 :)
count((for $k in distinct-values(//user) return (//orders/_[user = $k])[position() <= 2])/price)  (: => 4 :)
count((for $k in distinct-values(//user) return (//orders/_[user = $k])[position() > 1])/price)  (: => 2 :)
for $u in //users/_ return count(distinct-values(
  for $o in //orders/_ where $o/tag = $u/in return $o/price - $u/age))  (: => 2; 2; 0 :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id and $o/price > 2 return string-join(
  for $r in distinct-values(//id/number()) where $u/age > $r and $u/id + 0 = $r
  order by $u/pay return string($o/price))  (: => 8; 5 :)
for $o in //orders/_ group by $k := number($o/user)
let $all := (for $h in //users/_[ids/_ = $k]/homes/_ return $k) return [sum($all), count($all[2])]  (: => 2, 1; 0, 0; 0, 0 :)
for $o in //orders/_[user = 1] group by $k := number($o/user)
return [(for $h in //users/_[ids/_ = $k]/homes/_ return $k)[2]]  (: => 1 :)
