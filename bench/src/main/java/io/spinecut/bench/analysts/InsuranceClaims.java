package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.distinct;
import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.distinctCounts;
import static io.spinecut.bench.analysts.Groups.groups;
import static io.spinecut.bench.analysts.Groups.matched;
import static io.spinecut.bench.analysts.Groups.medians;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.reducing;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Claims on health insurers, after the extracts of an all-payer claims database. */
record InsuranceClaims(long size) implements Dump<InsuranceClaims.Claim> {
  private static final String CLAIM = "CLM-";

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Claim(
      String id,
      @Nullable String replaces,
      String type,
      String payer,
      Member member,
      Provider provider,
      Period service,
      Time received,
      @Nullable Time settled,
      List<String> diagnoses,
      List<Line> lines,
      BigDecimal totalCharged,
      @Nullable Prose note) {

    BigDecimal paid() {
      return lines.stream().map(Line::paid).reduce(BigDecimal.ZERO, BigDecimal::add);
    }
  }

  record Member(String id, int birthYear, String sex, String state) {}

  record Provider(String npi, String name, String specialty, boolean inNetwork) {}

  record Period(Time start, Time end) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Line(
      String procedure,
      List<String> modifiers,
      int units,
      BigDecimal charged,
      BigDecimal paid,
      @Nullable Denial denial) {}

  record Denial(String code, boolean appealed) {}

  /** A day on which a member was admitted, or else was within 30 days of a discharge. */
  private record Day(String key, boolean admitted) {}

  @Override
  public String name() {
    return "insurance-claims";
  }

  @Override
  public Claim record(long index, Dice dice) {
    long member = dice.below(1 + dice.below(1 + dice.below(1 + size / 8_000)));
    Dice own = new Dice(101, member);
    String type =
        dice.percent(5)
            ? "inpatient"
            : dice.pick("professional", "pharmacy", "outpatient", "dental");
    boolean stay = type.equals("inpatient");
    Time start = dice.time(2021, 2025).midnight();
    Time end = start.plus(stay ? (1L + dice.tail(3)) * Time.DAY : 0);
    Time received = end.plus(dice.tail(8 * Time.DAY));
    List<Line> lines = dice.list(1 + dice.tail(stay ? 9 : 2), () -> line(dice));
    return new Claim(
        id(index),
        index > 0 && dice.percent(6) ? id(index - 1 - dice.below(Math.min(index, 200_000))) : null,
        type,
        Words.name(own.zipf(40)) + " Health",
        new Member(
            "M" + Dice.id(member),
            own.between(1930, 2020),
            own.percent(52) ? "F" : "M",
            own.pick("CA", "TX", "FL", "NY", "PA", "IL", "OH", "GA", "NC", "MI")),
        provider((dice.percent(50) ? own : dice).key(1 + size / 30_000)),
        new Period(start, end),
        received,
        dice.maybe(93, received.plus(dice.tail(12 * Time.DAY))),
        dice.list(1 + dice.zipf(8), () -> diagnosis(dice.zipf(1_500)) + "." + dice.zipf(10)),
        lines,
        lines.stream().map(Line::charged).reduce(BigDecimal.ZERO, BigDecimal::add),
        dice.maybe(25, dice.prose(5 + dice.tail(25))));
  }

  private static String id(long index) {
    return CLAIM + (100_000_000 + index);
  }

  private static long indexOf(String id) {
    return Long.parseLong(id.substring(CLAIM.length())) - 100_000_000;
  }

  private static String diagnosis(int rank) {
    return (char) ('A' + rank * 7 % 19) + Integer.toString(10 + rank % 90);
  }

  private static Provider provider(long key) {
    Dice dice = new Dice(102, key);
    return new Provider(
        Long.toString(1_000_000_000 + key * 7_919 % 1_000_000_000),
        Words.name(key) + dice.pick(" Clinic", " Medical Group", " Hospital", " Associates"),
        dice.pick("family", "internal", "radiology", "cardiology", "orthopedics", "oncology"),
        dice.percent(85));
  }

  private static Line line(Dice dice) {
    long cents = 500L + dice.tail(14_000);
    boolean denied = dice.percent(11);
    return new Line(
        Long.toString(10_000 + Dice.hash(dice.zipf(9_000)) % 90_000),
        dice.list(dice.zipf(3), () -> dice.pick("25", "59", "LT", "RT", "GP", "TC")),
        1 + dice.zipf(6),
        BigDecimal.valueOf(cents, 2),
        BigDecimal.valueOf(denied ? 0 : cents * dice.between(25, 90) / 100, 2),
        denied ? new Denial("CO-" + (4 + dice.zipf(250)), dice.percent(15)) : null);
  }

  @Override
  public String text(Claim claim) {
    return Json.CAMEL.write(claim);
  }

  private static Stream<Day> days(Claim stay) {
    return Stream.concat(
        Stream.of(new Day(stay.member.id + stay.service.start.date(), true)),
        IntStream.rangeClosed(1, 30)
            .mapToObj(later -> stay.service.end.plus((long) later * Time.DAY))
            .map(day -> new Day(stay.member.id + day.date(), false)));
  }

  @Override
  public List<Question> questions(Document<Claim> claims, Dice dice) {
    Claim wanted = claims.any(dice);
    int year = dice.between(2021, 2025);
    String diagnosis = diagnosis(dice.between(2, 30));
    String topic = Words.topic(dice);
    int born = dice.between(1950, 1965);
    int several = dice.between(3, 6);
    return List.of(
        table(
            "look-up",
            "for $l in /json/_[id = '%s']/lines/_ return [$l/procedure, $l/units, $l/denial/code]"
                .formatted(wanted.id),
            () ->
                wanted.lines.stream()
                    .map(l -> row(l.procedure, l.units, l.denial == null ? null : l.denial.code))),
        table(
            "paid-by-month",
            """
            for $c in /json/_[starts-with(service/start, '%s')]
            group by $month := substring($c/service/start, 1, 7), $type := $c/type
            order by $month, $type return [$month, $type, sum($c/lines/_/paid)]\
            """
                .formatted(year),
            () ->
                groups(
                        claims.where(c -> c.service.start.written().getYear() == year),
                        c -> row(c.service.start.date().substring(0, 7), c.type),
                        reducing(BigDecimal.ZERO, Claim::paid, BigDecimal::add))
                    .byKey()),
        topTen(
            "costliest-members",
            """
            for $c in /json/_ group by $member := $c/member/id
            let $paid := sum($c/lines/_/paid) order by $paid descending, $member
            return [$member, $paid]\
            """,
            () ->
                first(
                        Tally.of(
                            claims.all(),
                            c -> c.member.id,
                            c -> c.paid().movePointRight(2).longValueExact(),
                            Long::sum),
                        Comparator.comparingLong((Map.Entry<Object, Long> m) -> -m.getValue())
                            .thenComparing(m -> m.getKey().toString()))
                    .map(m -> row(m.getKey(), BigDecimal.valueOf(m.getValue(), 2)))),
        scalar(
            "older-patients-with-a-diagnosis",
            """
            count(distinct-values(/json/_[member/birthYear < %s]
                                         [some $d in diagnoses/_ satisfies starts-with($d, '%s')]/member/id))\
            """
                .formatted(born, diagnosis),
            () ->
                distinct(
                    claims
                        .where(c ->
                            c.member.birthYear < born
                                && c.diagnoses.stream().anyMatch(d -> d.startsWith(diagnosis)))
                        .map(c -> c.member.id))),
        topTen(
            "denials-out-of-network",
            """
            for $l in /json/_[provider/inNetwork = false()]/lines/_[denial]
            group by $reason := $l/denial/code order by count($l) descending, $reason
            return [$reason, count($l)]\
            """,
            () ->
                counts(
                        claims
                            .where(c -> !c.provider.inNetwork)
                            .flatMap(c -> c.lines.stream())
                            .flatMap(l -> Stream.ofNullable(l.denial))
                            .map(Denial::code))
                    .ranked()),
        scalar(
            "note-search",
            "count(/json/_[contains(lower-case(note), '%s')][lines/_/denial])".formatted(topic),
            () ->
                claims
                    .where(c ->
                        c.note != null
                            && c.lines.stream().anyMatch(l -> l.denial != null)
                            && c.note.mentions(topic))
                    .count()),
        table(
            "days-to-settle",
            """
            for $c in /json/_[settled]
            let $days := (to-unix-time(xs:dateTime($c/settled)) - to-unix-time(xs:dateTime($c/received))) idiv 86400
            group by $payer := $c/payer order by $payer return [$payer, median($days)]\
            """,
            () ->
                medians(
                        claims.where(c -> c.settled != null),
                        Claim::payer,
                        c -> (requireNonNull(c.settled).second() - c.received.second()) / Time.DAY)
                    .byKey()),
        scalar(
            "members-with-many-pharmacies",
            """
            count(for $c in /json/_[type = 'pharmacy'] group by $member := $c/member/id
                  where count(distinct-values($c/provider/npi)) >= %s return $member)\
            """
                .formatted(several),
            () ->
                distinctCounts(
                        claims.where(c -> c.type.equals("pharmacy")),
                        c -> c.member.id,
                        c -> c.provider.npi)
                    .numbers()
                    .filter(pharmacies -> pharmacies >= several)
                    .count()),
        table(
            "join-raised-corrections",
            """
            for $new in /json/_[replaces], $old in /json/_
            where $old/id = $new/replaces and $new/totalCharged > $old/totalCharged
            group by $specialty := $new/provider/specialty order by $specialty
            return [$specialty, count($new)]\
            """,
            () ->
                counts(
                        claims
                            .where(c ->
                                c.replaces != null
                                    && claims
                                        .at(indexOf(c.replaces))
                                        .anyMatch(
                                            old -> c.totalCharged.compareTo(old.totalCharged) > 0))
                            .map(c -> c.provider.specialty))
                    .byKey()),
        scalar(
            "join-readmissions",
            """
            let $stays := /json/_[type = 'inpatient']
            return count(
              for $s in $stays
              where some $earlier in $stays satisfies $earlier/member/id = $s/member/id
                and $earlier/service/end < $s/service/start
                and to-unix-time(xs:dateTime($s/service/start))
                    - to-unix-time(xs:dateTime($earlier/service/end)) <= 30 * 86400
              return $s)\
            """,
            () ->
                matched(
                        claims
                            .where(c -> c.type.equals("inpatient"))
                            .flatMap(InsuranceClaims::days),
                        Day::key,
                        Day::admitted,
                        day -> !day.admitted)
                    .numbers()
                    .sum()));
  }
}
