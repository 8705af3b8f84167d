package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.distinctCounts;
import static io.spinecut.bench.analysts.Groups.matched;
import static io.spinecut.bench.analysts.Groups.medians;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Seismic events with their magnitudes and phase picks, after the ISC Bulletin in QuakeML. */
record Earthquakes(long size) implements Dump<Earthquakes.Event> {
  private static final int DEGREE = 10_000;

  /** The position is in ten-thousandths of a degree, and the depth in metres. */
  record Origin(Time time, int latitude, int longitude, int depth, boolean reviewed) {}

  record Magnitude(String type, int tenths, String agency) {}

  record Pick(long station, String channel, String phase, int seconds, int residualHundredths) {
    String network() {
      return upper(new Dice(113, station).zipf(600));
    }

    String code() {
      return upper(station);
    }
  }

  /** The first magnitude is the preferred one. */
  record Event(
      long index,
      String type,
      String region,
      Origin origin,
      List<Magnitude> magnitudes,
      List<Pick> picks,
      @Nullable Long mainshock,
      @Nullable Prose comment) {
    int tenths() {
      return magnitudes.getFirst().tenths;
    }

    int year() {
      return origin.time.written().getYear();
    }

    boolean disputedBy(int tenths) {
      var sizes = magnitudes.stream().mapToInt(Magnitude::tenths).summaryStatistics();
      return sizes.getMax() - sizes.getMin() >= tenths;
    }
  }

  private record Reading(Event event, Pick pick) {}

  @Override
  public String name() {
    return "earthquakes";
  }

  @Override
  public String root() {
    return "eventParameters";
  }

  @Override
  public Event record(long index, Dice dice) {
    int region = dice.zipf(750);
    Dice place = new Dice(114, region);
    int tenths = 10;
    while (tenths < 90 && dice.percent(89)) {
      tenths++;
    }
    int preferred = tenths;
    long stations = 300 + size / 30_000;
    return new Event(
        index,
        dice.percent(92) ? "earthquake" : dice.pick("quarry blast", "explosion", "ice quake"),
        Words.name(region) + " " + place.pick("Region", "Islands", "Ridge", "Trench", "Valley"),
        new Origin(
            dice.time(1995, 2024),
            place.between(-65, 65) * DEGREE + dice.between(-3 * DEGREE, 3 * DEGREE),
            place.between(-175, 175) * DEGREE + dice.between(-3 * DEGREE, 3 * DEGREE),
            100 * Math.min(7000, dice.tail(120)),
            dice.percent(preferred >= 40 ? 95 : 55)),
        Stream.concat(
                Stream.of(magnitude(preferred, dice)),
                dice
                    .list(dice.zipf(4), () -> magnitude(preferred + dice.between(-6, 6), dice))
                    .stream())
            .toList(),
        dice.list(
            1 + dice.tail(preferred * preferred / 120.0),
            () ->
                new Pick(
                    dice.key(stations),
                    dice.pick("HHZ", "BHZ", "EHZ", "HHN", "HHE"),
                    dice.pick("P", "S", "Pn", "Pg", "Sg", "PKP"),
                    1 + dice.tail(15),
                    dice.tail(30) * (dice.percent(50) ? 1 : -1))),
        dice.maybe(30, dice.key(1 + size / 2500)),
        dice.maybe(preferred >= 40 ? 80 : 20, dice.prose(6 + dice.tail(25))));
  }

  private static Magnitude magnitude(int tenths, Dice dice) {
    return new Magnitude(dice.pick("ML", "Md", "mb", "Mw", "Ms"), tenths, upper(dice.zipf(150)));
  }

  private static String upper(long rank) {
    return Words.madeUp(rank).toUpperCase(Locale.ROOT);
  }

  private static String id(long index) {
    return "smi:isc/event/" + Dice.id(index);
  }

  private static BigDecimal scale(int tenths) {
    return BigDecimal.valueOf(tenths, 1);
  }

  @Override
  public String text(Event event) {
    Origin origin = event.origin;
    Xml xml = new Xml().open("event", "publicID", id(event.index)).leaf("type", event.type);
    xml.open("description").leaf("text", event.region).leaf("type", "region name").close();
    xml.leaf("mainshockID", event.mainshock == null ? null : id(event.mainshock));
    if (event.comment != null) {
      xml.open("comment").leaf("text", event.comment).close();
    }
    xml.open("origin");
    quantity(xml, "time", origin.time);
    quantity(xml, "latitude", BigDecimal.valueOf(origin.latitude, 4));
    quantity(xml, "longitude", BigDecimal.valueOf(origin.longitude, 4));
    quantity(xml, "depth", origin.depth);
    xml.leaf("evaluationMode", origin.reviewed ? "manual" : "automatic").close();
    for (Magnitude magnitude : event.magnitudes) {
      quantity(xml.open("magnitude"), "mag", scale(magnitude.tenths));
      xml.leaf("type", magnitude.type);
      xml.open("creationInfo").leaf("agencyID", magnitude.agency).close().close();
    }
    for (Pick pick : event.picks) {
      quantity(xml.open("pick"), "time", origin.time.plus(pick.seconds));
      xml.empty(
          "waveformID",
          "networkCode",
          pick.network(),
          "stationCode",
          pick.code(),
          "channelCode",
          pick.channel);
      xml.leaf("phaseHint", pick.phase);
      xml.leaf("timeResidual", BigDecimal.valueOf(pick.residualHundredths, 2)).close();
    }
    return xml.close().toString();
  }

  private static void quantity(Xml xml, String name, Object value) {
    xml.open(name).leaf("value", value).close();
  }

  private static Stream<Pick> picks(Stream<Event> events) {
    return events.flatMap(e -> e.picks.stream());
  }

  @Override
  public List<Question> questions(Document<Event> all, Dice dice) {
    Event wanted = all.any(dice);
    Origin centre = all.any(dice).origin;
    int south = centre.latitude / DEGREE - 2;
    int west = centre.longitude / DEGREE - 2;
    String region = all.any(dice).region;
    int year = all.any(dice).year();
    int least = dice.between(25, 40);
    int gap = dice.between(5, 9);
    int residual = dice.between(1, 3);
    String topic = Words.topic(dice);
    return List.of(
        topTen(
            "strongest-in-a-box",
            """
            for $e in //event[origin[latitude/value >= %s and latitude/value < %s
            and longitude/value >= %s and longitude/value < %s]]
            let $mag := number($e/magnitude[1]/mag/value) order by $mag descending
            return [$e/@publicID, $e/origin/time/value, $mag]\
            """
                .formatted(south, south + 4, west, west + 4),
            () ->
                first(
                        all.where(e ->
                            within(e.origin.latitude, south, 4)
                                && within(e.origin.longitude, west, 4)),
                        comparingLong(e -> -e.tenths()))
                    .map(e -> row(id(e.index), e.origin.time, scale(e.tenths())))),
        table(
            "picks-of-an-event",
            """
            for $p in //event[@publicID = '%s']/pick order by xs:dateTime($p/time/value)
            return [$p/waveformID/@stationCode, $p/phaseHint, $p/time/value]\
            """
                .formatted(id(wanted.index)),
            () ->
                first(wanted.picks.stream(), comparingLong(Pick::seconds))
                    .map(p -> row(p.code(), p.phase, wanted.origin.time.plus(p.seconds)))),
        table(
            "events-a-year",
            """
            for $e in //event[type = 'earthquake'][magnitude[1]/mag/value >= %s]
            group by $year := year-from-dateTime($e/origin/time/value) return [$year, count($e)]\
            """
                .formatted(scale(least)),
            () ->
                counts(
                        all.where(e -> e.type.equals("earthquake") && e.tenths() >= least)
                            .map(Event::year))
                    .byKey()),
        table(
            "frequency-by-magnitude",
            """
            for $e in //event[description/text = '%s']
            group by $class := floor($e/magnitude[1]/mag/value) return [$class, count($e)]\
            """
                .formatted(region),
            () ->
                counts(all.where(e -> e.region.equals(region)).map(e -> e.tenths() / 10)).byKey()),
        table(
            "depth-by-region",
            """
            for $e in //event[origin/evaluationMode = 'manual'][starts-with(origin/time/value, '%s')]
            group by $region := $e/description/text return [$region, median($e/origin/depth/value)]\
            """
                .formatted(year),
            () ->
                medians(
                        all.where(e -> e.origin.reviewed && e.year() == year),
                        Event::region,
                        e -> e.origin.depth)
                    .byKey()),
        topTen(
            "stations-with-bad-timing",
            """
            for $p in //pick[phaseHint = 'P'][abs(timeResidual) > %s]
            group by $station := concat($p/waveformID/@networkCode, '.', $p/waveformID/@stationCode)
            order by count($p) descending return [$station, count($p)]\
            """
                .formatted(residual),
            () ->
                counts(
                        picks(all.all())
                            .filter(p ->
                                p.phase.equals("P")
                                    && Math.abs(p.residualHundredths) > 100 * residual)
                            .map(p -> p.network() + "." + p.code()))
                    .ranked()),
        scalar(
            "reports-that-mention",
            "count(//event[comment/text[contains(lower-case(.), '%s')]])".formatted(topic),
            () -> all.where(e -> e.comment != null && e.comment.mentions(topic)).count()),
        topTen(
            "stations-of-each-network",
            """
            for $w in //event[starts-with(origin/time/value, '%s')]/pick/waveformID
            group by $network := $w/@networkCode let $stations := count(distinct-values($w/@stationCode))
            order by $stations descending return [$network, $stations]\
            """
                .formatted(year),
            () ->
                distinctCounts(picks(all.where(e -> e.year() == year)), Pick::network, Pick::code)
                    .ranked()),
        scalar(
            "disputed-magnitudes",
            "count(//event[max(magnitude/mag/value) - min(magnitude/mag/value) >= %s])"
                .formatted(scale(gap)),
            () -> all.where(e -> e.disputedBy(gap)).count()),
        topTen(
            "best-recorded-unreviewed",
            """
            for $e in //event[origin/evaluationMode = 'automatic'][description/text = '%s']
            let $stations := count(distinct-values($e/pick/waveformID/@stationCode))
            order by $stations descending return [$e/@publicID, $stations]\
            """
                .formatted(region),
            () ->
                first(
                        all.where(e -> !e.origin.reviewed && e.region.equals(region)),
                        comparingLong(e -> -stations(e)))
                    .map(e -> row(id(e.index), stations(e)))),
        topTen(
            "join-largest-sequences",
            """
            for $after in //event, $main in //event[magnitude[1]/mag/value >= %s]
            where $after/mainshockID = $main/@publicID group by $id := $main/@publicID
            order by count($after) descending return [$id, count($after)]\
            """
                .formatted(scale(least)),
            () ->
                counts(
                        all.all()
                            .flatMap(e -> Stream.<Long>ofNullable(e.mainshock).flatMap(all::at))
                            .filter(main -> main.tenths() >= least)
                            .map(main -> id(main.index)))
                    .ranked()),
        scalar(
            "join-picks-at-stations-near-quarries",
            """
            let $near := //event[type = 'quarry blast']/pick/waveformID/@stationCode
            return count(//event[type = 'earthquake'][description/text = '%s']
            /pick[waveformID/@stationCode = $near])\
            """
                .formatted(region),
            () ->
                matched(
                        all.all().flatMap(e -> e.picks.stream().map(p -> new Reading(e, p))),
                        r -> r.pick.code(),
                        r -> r.event.type.equals("earthquake") && r.event.region.equals(region),
                        r -> r.event.type.equals("quarry blast"))
                    .numbers()
                    .sum()));
  }

  private static boolean within(int position, int fromDegree, int degrees) {
    return position >= fromDegree * DEGREE && position < (fromDegree + degrees) * DEGREE;
  }

  private static long stations(Event event) {
    return event.picks.stream().map(Pick::code).distinct().count();
  }
}
