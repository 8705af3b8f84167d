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
(: Arithmetic on pairs :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in where $c != 'xx' return sum($o/price div $u/rate)  (: => 3 :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in return if (min($u/rate) > 0) then sum($o/price div $u/rate) else 0  (: => 3; 0 :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in return sum($o/price div $u/rate)  (: => error DIVISION_BY_ZERO :)
let $all := //orders/_ for $u in //users/_, $o in $all where $o/user = $u/id
group by $c := $u/in return sum($o/price * $u/rate)  (: => 36; 0 :)
for $u in //users/_, $o in (//orders/_ | //returns/_) where $o/user = $u/id
group by $c := $u/in return sum($o/price * $u/rate)  (: => 36; 0 :)
let $two := 2 return for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in return sum($o/price * $u/rate * $two)  (: => 72; 0 :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in return stddev-pop($o/price * $u/rate)  (: => 14; 0 :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in return sum(($o/price - avg($o/price)) * ($u/rate - min($u/rate)))  (: => 6; 0 :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in return sum($o/price * $u/rate * (if ($u/age > 25) then 2 else 1))  (: => error MORE_THAN_ONE :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in return sum(round($o/price div $u/age, 1))  (: => 0.4; 0.5 :)
(: A weighted mean takes its weights over the pairs too, and any other sum each node once :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz'
return [sum($v/age * $u/pay) div sum($u/pay), sum($v/age * $u/pay div sum($u/pay))]  (: => 25, 25 :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz' let $top := sum($v/age * $u/pay), $all := sum($u/pay)
return [$top div $all, sum($v/age * $u/pay div $all), sum($v/age * $u/pay) div $all, $all]  (: => 25, 25, 25, 40 :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz'
return [sum($v/age * ($u/pay div sum($u/pay))), 2 * sum($u/pay * $v/age) div sum($u/pay)]  (: => 25, 50 :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz'
return [sum($u/pay), sum($v/age * $u/pay) div sum($u/age), sum($u/pay - $v/age) div sum($u/pay)]  (: => 40, 40, -0.5 :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz'
return [sum($v/age * $u/*[name() = 'pay']) div sum($u/*[name() = 'pay']), sum($v/age * $u/(pay, 2)[1]) div sum($u/(pay, 2)[1]),
  sum($v/age * $u/pay/number()) div sum($u/pay/number()), sum($v/age * data($u/pay)) div sum(data($u/pay))]  (: => 25, 25, 25, 25 :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz'
return [-sum($v/age * $u/pay) div max((sum($u/pay), 1)), sum($v/age * $u/pay div (5 * xs:double(sum($u/pay)))),
  (sum($v/age * $u/pay) - sum($v/id * $u/pay)) div sum($u/pay)]  (: => -25, 5, 23.5 :)
(: On one side, no item counts once for each of its matches :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id let $p := $o/price, $n := $o/user
group by $c := $u/in return [sum($p * $n), median($o/price * $o/user)]  (: => 18, 9; 15, 15 :)
for $o in //orders/_, $l in $o/lines/_, $u in //users/_ where $u/in = $o/to
group by $k := $l/no return sum($o/price * $l/qty)  (: => 6 :)
for $u in //users/_, $o in //orders/_ where $o/user = $u/id
group by $c := $u/in return sum($u/age * $u/pay)  (: => error MORE_THAN_ONE :)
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
(: A weighted mean's divisor may be kept from 0, and its weights converted :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz' let $top := sum($v/age * $u/pay), $all := sum($u/pay)[. != 0]
return [$top div sum($u/pay)[. != 0], $top div $all, $top idiv sum($u/pay), $top div (sum($u/pay)[. > 0], 1)[1], $top div sum($u/pay) ! (if (. = 0) then 1 else .)]  (: => 25, 25, 25, 25, 25 :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz' let $top := sum($v/age * $u/pay)
return [$top div sum($u/pay/number(.)), $top div sum($u/xs:decimal(pay)), $top div sum($u/pay/text()), $top div sum($u/pay ! number()), $top div sum($u/pay[. > 0])]  (: => 25, 25, 25, 25, 25 :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz' let $all := sum($u/pay)
return [sum($v/age * $u/pay/number(.)) div $all, sum($v/age * abs($u/pay)) div $all, round(sum($v/age * $u/pay), 2) div $all, sum($v/age * $u/pay)[. > 0] div $all]  (: => 25, 25, 25, 25 :)
(: It stays one where its sums wait for a loop to use them :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz'
let $top := sum($v/age * $u/pay), $all := sum($u/pay), $bad := 1 div (count($u) - count($u))
return [$c[. = 'nz'] ! ($top div $all), count($c[. != 'nz'][$bad > 0])]  (: => 25, 0 :)
(: Any step or condition that needs only the weight leaves it one :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz' let $top := sum($v/age * $u/pay)
return [$top div sum($u/pay/round(., 2)), $top div sum($u/pay/number(string(.))), $top div sum($u/pay[. != 'N/A']), $top div sum($u/pay[0 < . and . >= -1])]  (: => 25, 25, 25, 25 :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz' let $top := sum($v/age * $u/pay)
return [$top div sum($u[pay > 0]/pay), $top div sum(for $w in $u/pay return number($w)), ($top, 0)[1] div sum($u/pay)]  (: => 25, 25, 25 :)
for $u in //users/_, $v in //users/_ where $u/in = $v/in group by $c := $u/in where $c = 'nz' let $top := sum($v/age * $u/pay)
return [$top div sum($u/pay[1]), $top div sum($u/(pay, 0)[1])]  (: => 25, 25 :)
