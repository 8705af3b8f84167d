package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.percentile;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.distinctCounts;
import static io.spinecut.bench.analysts.Groups.means;
import static io.spinecut.bench.analysts.Groups.medians;
import static io.spinecut.bench.analysts.Groups.sums;
import static io.spinecut.bench.analysts.Groups.unmatched;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.YearMonth;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Flights in about the order of time, after the BTS on-time tables and FlightAware's history. */
record Flights(long size) implements Dump<Flights.Flight> {
  private static final int LEGS_A_DAY = 4;
  private static final int AIRCRAFT_A_WAVE = 64;
  private static final int BYTES_A_FLIGHT = 680;
  private static final int DAYS = 3650;
  private static final int LATE = 15;

  record Airport(String code, String city, String country) {}

  record Aircraft(String registration, String type, int seats) {}

  record Departure(Time scheduled, @Nullable String gate, int taxiMinutes) {}

  record Arrival(Time actual, int delayMinutes, int airMinutes) {}

  record Delay(String cause, int minutes) {}

  record Fix(String name, int flightLevel) {}

  /** A cancelled flight has no arrival, and the first of an aircraft's day has no inbound one. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Flight(
      String id,
      String ident,
      String airline,
      List<String> codeshares,
      Aircraft aircraft,
      Airport origin,
      Airport destination,
      String status,
      Departure departure,
      @Nullable Arrival arrival,
      List<Delay> delays,
      List<Fix> route,
      @Nullable String inboundId,
      @Nullable Prose remarks,
      @JsonIgnore long index) {
    YearMonth month() {
      return YearMonth.from(departure.scheduled.written());
    }

    int year() {
      return month().getYear();
    }

    int delay() {
      return arrival == null ? 0 : arrival.delayMinutes;
    }

    int airMinutes() {
      return arrival == null ? 0 : arrival.airMinutes;
    }
  }

  @Override
  public String name() {
    return "flights";
  }

  @Override
  public Flight record(long index, Dice dice) {
    int leg = (int) (index / AIRCRAFT_A_WAVE % LEGS_A_DAY);
    long firstLeg = index - (long) leg * AIRCRAFT_A_WAVE;
    Dice day = new Dice(110, firstLeg);
    long tail = day.below(50 + size / 100_000);
    List<Integer> stops = day.list(LEGS_A_DAY + 1, () -> day.zipf(4000) + day.between(0, 12));
    int from = stops.get(leg);
    Time scheduled =
        Time.startOf(2015)
            .plus(firstLeg * DAYS / (1 + size / BYTES_A_FLIGHT) * Time.DAY)
            .plus(300L * (day.below(96) + leg * 48L))
            .atHomeOf(from);
    String airline = code(new Dice(111, tail).zipf(900));
    boolean cancelled = dice.percent(2);
    int delay = Math.min(2000, dice.tail(14)) - dice.between(0, 25);
    int air = 25 + Math.min(900, dice.tail(60));
    return new Flight(
        id(index),
        airline + (1 + dice.zipf(9000)),
        airline,
        dice.list(dice.zipf(5), () -> code(dice.zipf(900)) + dice.between(1000, 9999)),
        aircraft(tail),
        airport(from),
        airport(stops.get(leg + 1)),
        cancelled ? "cancelled" : dice.percent(0.4) ? "diverted" : "arrived",
        new Departure(scheduled, dice.maybe(80, "G" + (1 + dice.zipf(90))), 6 + dice.tail(8)),
        cancelled ? null : new Arrival(scheduled.plus(60L * (air + delay + 20)), delay, air),
        cancelled || delay < LATE ? List.of() : delays(delay, dice),
        dice.list(
            1 + dice.tail(3),
            () -> new Fix(upper(dice.key(1000 + size / 50_000)), 10 * dice.between(8, 41))),
        leg == 0 ? null : id(index - AIRCRAFT_A_WAVE),
        dice.maybe(cancelled || delay >= 60 ? 80 : 15, dice.prose(5 + dice.tail(20))),
        index);
  }

  private static List<Delay> delays(int minutes, Dice dice) {
    int knockOn = dice.percent(40) ? dice.between(1, minutes - 1) : 0;
    Delay own =
        new Delay(dice.pick("carrier", "traffic", "weather", "security"), minutes - knockOn);
    return knockOn == 0 ? List.of(own) : List.of(own, new Delay("late aircraft", knockOn));
  }

  private static String id(long index) {
    return "fl-" + Long.toString(Dice.id(index), 36);
  }

  private static String upper(long rank) {
    return Words.madeUp(rank).toUpperCase(Locale.ROOT);
  }

  /** Three letters, which differ for each rank below 26³. */
  private static String code(int rank) {
    int n = (rank + 1) * 7919 % (26 * 26 * 26);
    return new String(new int[] {'A' + n / 676, 'A' + n / 26 % 26, 'A' + n % 26}, 0, 3);
  }

  private static Airport airport(int rank) {
    return new Airport("K" + code(rank), Words.name(rank), Words.country(rank));
  }

  private static Aircraft aircraft(long tail) {
    Dice dice = new Dice(112, tail);
    return new Aircraft(
        "N-" + Long.toString(Dice.id(tail), 36).toUpperCase(Locale.ROOT),
        dice.pick("B738", "A320", "A321", "E175", "CRJ9", "B38M", "A20N", "AT76", "B789", "A359"),
        dice.between(70, 320));
  }

  @Override
  public String text(Flight flight) {
    return Json.SNAKE.write(flight);
  }

  @Override
  public List<Question> questions(Document<Flight> all, Dice dice) {
    Flight wanted = all.any(dice);
    String airline = all.any(dice).airline;
    String airport = all.any(dice).origin.code;
    YearMonth month = all.any(dice).month();
    int year = all.any(dice).year();
    String topic = Words.topic(dice);
    int late = 5 * dice.between(6, 12);
    return List.of(
        table(
            "history-of-a-flight",
            """
            for $f in /json/_[ident = '%s'][starts-with(departure/scheduled, '%s')]
            return [$f/departure/scheduled, $f/origin/code, $f/destination/code, $f/status]\
            """
                .formatted(wanted.ident, wanted.month()),
            () ->
                first(
                        all.where(
                            f -> f.ident.equals(wanted.ident) && f.month().equals(wanted.month())),
                        comparingLong(Flight::index))
                    .map(f ->
                        row(f.departure.scheduled, f.origin.code, f.destination.code, f.status))),
        table(
            "on-time-by-month",
            """
            for $f in /json/_[airline = '%s'][exists(arrival)]
            let $onTime := if ($f/arrival/delay_minutes < %s) then 100 else 0
            group by $month := substring($f/departure/scheduled, 1, 7)
            return [$month, round(avg($onTime), 2)]\
            """
                .formatted(airline, LATE),
            () ->
                means(
                        all.where(f -> f.airline.equals(airline) && f.arrival != null),
                        Flight::month,
                        f -> f.delay() < LATE ? 100 : 0)
                    .byKey()),
        topTen(
            "busiest-routes",
            """
            for $f in /json/_[starts-with(departure/scheduled, '%s')][status != 'cancelled']
            group by $route := concat($f/origin/code, '-', $f/destination/code)
            let $seats := sum($f/aircraft/seats) order by $seats descending return [$route, $seats]\
            """
                .formatted(year),
            () ->
                sums(
                        all.where(f -> f.year() == year && f.arrival != null),
                        f -> f.origin.code + "-" + f.destination.code,
                        f -> f.aircraft.seats)
                    .ranked()),
        table(
            "causes-of-delay",
            """
            for $d in /json/_[origin/code = '%s']/delays/_ group by $cause := $d/cause
            let $minutes := sum($d/minutes) order by $minutes descending return [$cause, $minutes]\
            """
                .formatted(airport),
            () ->
                sums(
                        all.where(f -> f.origin.code.equals(airport))
                            .flatMap(f -> f.delays.stream()),
                        Delay::cause,
                        Delay::minutes)
                    .ranked()),
        topTen(
            "worst-delays",
            """
            for $f in /json/_[starts-with(departure/scheduled, '%s')][arrival/delay_minutes >= %s]
            order by $f/arrival/delay_minutes descending
            return [$f/ident, $f/origin/city, $f/arrival/delay_minutes]\
            """
                .formatted(month, late),
            () ->
                first(
                        all.where(f -> f.delay() >= late && f.month().equals(month)),
                        comparingLong(f -> -f.delay()))
                    .map(f -> row(f.ident, f.origin.city, f.delay()))),
        table(
            "taxi-time-by-hour",
            """
            for $d in /json/_[origin/code = '%s']/departure
            group by $hour := hours-from-dateTime(xs:dateTime($d/scheduled))
            return [$hour, median($d/taxi_minutes)]\
            """
                .formatted(airport),
            () ->
                medians(
                        all.where(f -> f.origin.code.equals(airport)).map(Flight::departure),
                        d -> d.scheduled.written().getHour(),
                        Departure::taxiMinutes)
                    .byKey()),
        topTen(
            "largest-fleets",
            """
            for $f in /json/_[starts-with(departure/scheduled, '%s')] group by $airline := $f/airline
            let $fleet := count(distinct-values($f/aircraft/registration))
            order by $fleet descending return [$airline, $fleet]\
            """
                .formatted(year),
            () ->
                distinctCounts(
                        all.where(f -> f.year() == year),
                        Flight::airline,
                        f -> f.aircraft.registration)
                    .ranked()),
        scalar(
            "disruptions-that-mention",
            """
            count(/json/_[status = ('cancelled', 'diverted')][contains(lower-case(remarks), '%s')])\
            """
                .formatted(topic),
            () ->
                all.where(f ->
                        !f.status.equals("arrived")
                            && f.remarks != null
                            && f.remarks.mentions(topic))
                    .count()),
        topTen(
            "most-flown-aircraft",
            """
            for $f in /json/_[exists(arrival)] group by $tail := $f/aircraft/registration
            let $minutes := sum($f/arrival/air_minutes) order by $minutes descending
            return [$tail, $minutes]\
            """,
            () ->
                sums(
                        all.where(f -> f.arrival != null),
                        f -> f.aircraft.registration,
                        Flight::airMinutes)
                    .ranked()),
        scalar(
            "delay-over-a-waypoint",
            "quantile(/json/_[route/_/name = '%s']/arrival/delay_minutes, 0.95)"
                .formatted(wanted.route.getFirst().name),
            () ->
                percentile(
                    all.where(f -> f.arrival != null && passes(f, wanted.route.getFirst().name))
                        .mapToLong(Flight::delay),
                    95)),
        topTen(
            "join-knock-on-delays",
            """
            for $out in /json/_[arrival/delay_minutes >= %s], $in in /json/_[arrival/delay_minutes >= %s]
            where $out/inbound_id = $in/id group by $source := $in/origin/code
            order by count($out) descending return [$source, count($out)]\
            """
                .formatted(LATE, late),
            () ->
                counts(
                        all.where(f -> f.delay() >= LATE)
                            .flatMap(f -> inbound(all, f))
                            .filter(in -> in.delay() >= late)
                            .map(in -> in.origin.code))
                    .ranked()),
        scalar(
            "join-parked-aircraft",
            """
            let $flying := /json/_[starts-with(departure/scheduled, '%s')]/aircraft/registration
            return count(distinct-values(
            /json/_[starts-with(departure/scheduled, '%s')]/aircraft/registration[not(. = $flying)]))\
            """
                .formatted(month.plusMonths(1), month),
            () ->
                unmatched(
                        all.all(),
                        f -> f.aircraft.registration,
                        f -> f.month().equals(month),
                        f -> f.month().equals(month.plusMonths(1)))
                    .entries()
                    .count()));
  }

  private static boolean passes(Flight flight, String waypoint) {
    return flight.route.stream().anyMatch(fix -> fix.name.equals(waypoint));
  }

  private static Stream<Flight> inbound(Document<Flight> all, Flight flight) {
    return flight.inboundId == null ? Stream.empty() : all.at(flight.index - AIRCRAFT_A_WAVE);
  }
}
