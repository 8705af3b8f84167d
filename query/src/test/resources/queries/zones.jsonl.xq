declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
for $e in /json/_ group by $day := local:day($e/at) return [$day, count($e)] (: => 2024-03-31, 2; 2024-10-27, 4; 2024-10-28, 1 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
count(distinct-values(/json/_/local:day(at))), count(distinct-values(/json/_/string(local:day(at)))) (: => 3; 3 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
count(/json/_[local:day(at) = xs:date('2024-10-27')]), count(/json/_[local:day(at) >= xs:date('2024-10-27')]) (: => 4; 5 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
max(/json/_/local:day(at)) - min(/json/_/local:day(at)), local:day('2024-10-26T22:30:00Z') (: => P211D; 2024-10-27 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
count(for $a in /json/_, $b in /json/_ where local:day($a/at) = local:day($b/at) return $a) (: => 21 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
/json/_[7]/(xs:dateTime(local:day(at)), to-unix-time(local:day(at)), local:day(at) + xs:dayTimeDuration('P1D')) (: => 2024-10-28T00:00:00+01:00; 1730070000; 2024-10-29 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
/json/_[position() <= 2]/format-date(local:day(at), '[D]', (), (), 'Europe/Berlin') (: => 31; 31 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
/json/_[position() <= 2]/adjust-date-to-timezone(local:day(at), 'Europe/Berlin') (: => 2024-03-31; 2024-03-31 :)
count(distinct-values(let $times := /json/_/adjust-dateTime-to-timezone(at, 'Europe/Berlin') for $t in $times return xs:date($t))) (: => 3 :)
/json/_[1]/adjust-date-to-timezone(xs:dateTime(at), 'America/New_York') (: => error TYPE_ERROR :)
format-date(xs:date('2024-03-10Z'), '[D]', (), (), 'America/New_York'), format-date(xs:date('2024-03-10'), '[D]', (), (), 'America/New_York') (: => 9; 10 :)
format-date(xs:date('2024-03-10Z'), '[D]', (), (), 'Mars/Olympus') (: => error BAD_TIME_ZONE :)
deep-equal(xs:date('2024-03-06+01:00'), xs:date('2024-03-05Z')), deep-equal(xs:date('2024-03-06+14:00'), xs:date('2024-03-05-10:00')) (: => false; true :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
for $e in /json/_ group by $day := local:day($e/at) return xs:dateTime($day) (: => 2024-03-31T00:00:00+01:00; 2024-10-27T00:00:00+02:00; 2024-10-28T00:00:00+01:00 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
/json/_[position() = (2, 6)]/xs:dateTime(local:day(at)) (: => 2024-03-31T00:00:00+01:00; 2024-10-27T00:00:00+02:00 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
/json/string-join(distinct-values(_/local:day(at)), ' ') (: => 2024-03-31 2024-10-27 2024-10-28 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
count(/json/_[local:day(at) = xs:date('2024-10-28+01:00')]) (: => error TYPE_ERROR :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
count(/json/_[xs:date('2024-10-28+01:00') le local:day(at)]) (: => error TYPE_ERROR :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
/json/_/(local:day(at) - xs:date('2024-10-28+01:00')) (: => error TYPE_ERROR :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
/json/_/deep-equal(local:day(at), xs:date('2024-10-28+01:00')) (: => error TYPE_ERROR :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
count(for $a in /json/_, $b in /json/_ where local:day($a/at) = xs:date(concat(substring($b/at, 1, 10), '+01:00')) return $a) (: => error TYPE_ERROR :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
count(/json/_[local:day(at) = /json/_/xs:date(concat(substring(at, 1, 10), '+01:00'))]) (: => error TYPE_ERROR :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
count(/json/_[local:day(at) = adjust-date-to-timezone(xs:date('2024-10-28+01:00'), ())]), count(/json/_[local:day(at) = xs:date(xs:dateTime(at))]) (: => 1; 5 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
count(for $a in /json/_[position() < 7], $b in /json/_ where $a/at = $b/at
  and local:day($a/at) = xs:date(concat(substring($b/at, 1, 10), if ($b/at > '2024-10-28') then '+01:00' else '')) return $a) (: => 4 :)
declare function local:day($t) { xs:date(adjust-dateTime-to-timezone(xs:dateTime($t), 'Europe/Berlin')) };
count(for $a in /json/_, $b in /json/_ where $a/at = $b/at
  and local:day($a/at) = xs:date(concat(substring($b/at, 1, 10), if ($b/at > '2024-10-28') then '+01:00' else '')) return $a) (: => error TYPE_ERROR :)
