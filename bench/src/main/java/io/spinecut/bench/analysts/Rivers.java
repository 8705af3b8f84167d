package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.distinct;
import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.matched;
import static io.spinecut.bench.analysts.Groups.means;
import static io.spinecut.bench.analysts.Groups.sums;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * River basins with each reach inside the one that it flows into, after NHDPlus and HydroRIVERS.
 */
record Rivers(long size) implements Dump<Rivers.Basin> {
  private static final String[] POLLUTANTS = {"nitrogen", "phosphorus", "solids", "zinc", "lead"};

  record Basin(String basinId, String country, String drainsTo, @JsonIgnore Tree<Reach> reaches) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Reach(
      String reachId,
      @Nullable String river,
      int lengthM,
      int catchmentHa,
      int elevationM,
      String landCover,
      boolean impaired,
      @Nullable Dam dam,
      @Nullable Gauge gauge,
      List<Outfall> outfalls,
      @Nullable Prose survey) {
    long load(String pollutant) {
      return outfalls.stream()
          .filter(o -> o.pollutant.equals(pollutant))
          .mapToLong(Outfall::loadKg)
          .sum();
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Dam(
      String name,
      String owner,
      String purpose,
      int built,
      int heightM,
      @Nullable String divertsTo,
      @JsonIgnore long receiver) {}

  record Gauge(String site, List<Sample> samples) {}

  record Sample(String date, String parameter, int microgramsPerLitre) {}

  record Outfall(String operator, String pollutant, int loadKg) {}

  private record Discharge(Outfall outfall, boolean intoImpaired, boolean atHome) {}

  @Override
  public String name() {
    return "rivers";
  }

  @Override
  public Basin record(long index, Dice dice) {
    return new Basin(
        basinId(index),
        Words.country(dice.below(Long.MAX_VALUE)),
        dice.pick("Atlantic", "Pacific", "Indian", "Arctic", "Mediterranean", "inland"),
        Tree.grow(
            index,
            size,
            dice,
            reach(river(dice), 0, dice),
            below -> reach(dice.percent(70) ? below.river : river(dice), below.elevationM, dice)));
  }

  private static String basinId(long index) {
    return "basin-" + Long.toString(Dice.id(index), 36);
  }

  private @Nullable String river(Dice dice) {
    return dice.maybe(
        60, Words.name(dice.key(100 + size / 5000)) + " " + dice.pick("Creek", "River", "Brook"));
  }

  private String company(Dice dice) {
    return Words.name(dice.key(100 + size / 8000)) + " Ltd";
  }

  private Reach reach(@Nullable String river, int elevationBelow, Dice dice) {
    return new Reach(
        "r" + Words.hex(dice.below(Long.MAX_VALUE), 16),
        river,
        50 + dice.tail(1200),
        1 + dice.tail(150),
        elevationBelow + (dice.percent(15) ? dice.tail(2) : 0),
        dice.pick("forest", "cropland", "grassland", "wetland", "urban", "barren"),
        dice.percent(12),
        dice.percent(2) ? dam(dice) : null,
        dice.percent(4) ? gauge(dice) : null,
        dice.list(
            dice.percent(10) ? 1 + dice.tail(1) : 0,
            () -> new Outfall(company(dice), dice.pick(POLLUTANTS), 1 + dice.tail(400))),
        dice.maybe(15, dice.prose(6 + dice.tail(20))));
  }

  private Dam dam(Dice dice) {
    long receiver = dice.below(1 + size / 12_000);
    return new Dam(
        Words.name(dice.below(1_000_000)) + " Dam",
        company(dice),
        dice.pick("irrigation", "hydropower", "water supply", "flood control", "recreation"),
        2020 - Math.min(200, dice.tail(40)),
        2 + Math.min(300, dice.tail(8)),
        dice.maybe(20, basinId(receiver)),
        receiver);
  }

  private static Gauge gauge(Dice dice) {
    return new Gauge(
        "g" + Words.hex(dice.below(Long.MAX_VALUE), 12),
        dice.list(
            1 + dice.tail(5),
            () -> new Sample(dice.time(2000, 2024).date(), dice.pick(POLLUTANTS), dice.tail(250))));
  }

  @Override
  public String text(Basin basin) {
    String head = Json.SNAKE.write(basin);
    return head.substring(0, head.length() - 1)
        + ",\"upstream\":["
        + Json.SNAKE.write(basin.reaches, "upstream")
        + "]}";
  }

  private static Stream<Reach> reaches(Stream<Basin> basins) {
    return basins.flatMap(b -> b.reaches.all());
  }

  @Override
  public List<Question> questions(Document<Basin> all, Dice dice) {
    Basin basin = all.any(dice);
    int place = (int) dice.below(basin.reaches.nodes().size());
    Reach wanted = basin.reaches.nodes().get(place);
    String country = all.any(dice).country;
    String pollutant = dice.pick(POLLUTANTS);
    int height = dice.between(10, 30);
    String topic = Words.topic(dice);
    return List.of(
        table(
            "drainage-above-a-reach",
            """
            for $r in //upstream/_[reach_id = '%s']
            return [$r/land_cover, sum($r//catchment_ha), count($r//dam)]\
            """
                .formatted(wanted.reachId),
            () ->
                Stream.of(
                    row(
                        wanted.landCover,
                        basin.reaches.subtreeSums(Reach::catchmentHa)[place],
                        basin.reaches.subtreeSums(r -> r.dam == null ? 0 : 1)[place]))),
        table(
            "way-to-the-sea",
            """
            for $r in //upstream/_[reach_id = '%s']
            return [$r/ancestor::_/drains_to, sum($r/ancestor::_/length_m), count($r/ancestor::_/gauge)]\
            """
                .formatted(wanted.reachId),
            () ->
                Stream.of(
                    row(
                        basin.drainsTo,
                        basin.reaches.pathSums(Reach::lengthM)[place] - wanted.lengthM,
                        basin.reaches.pathSums(r -> r.gauge == null ? 0 : 1)[place]
                            - (wanted.gauge == null ? 0 : 1)))),
        table(
            "impaired-length-by-land-cover",
            """
            for $r in /json/_[country = '%s']//upstream/_[impaired = true()]
            group by $cover := $r/land_cover return [$cover, sum($r/length_m)]\
            """
                .formatted(country),
            () ->
                sums(
                        reaches(all.where(b -> b.country.equals(country))).filter(Reach::impaired),
                        Reach::landCover,
                        Reach::lengthM)
                    .byKey()),
        table(
            "concentration-a-year",
            """
            for $s in //gauge/samples/_[parameter = '%s'] group by $year := year-from-date($s/date)
            return [$year, round(avg($s/micrograms_per_litre), 2)]\
            """
                .formatted(pollutant),
            () ->
                means(
                        reaches(all.all())
                            .flatMap(r -> Stream.<Gauge>ofNullable(r.gauge))
                            .flatMap(g -> g.samples.stream())
                            .filter(s -> s.parameter.equals(pollutant)),
                        s -> s.date.substring(0, 4),
                        Sample::microgramsPerLitre)
                    .byKey()),
        topTen(
            "largest-dischargers",
            """
            for $o in //outfalls/_[pollutant = '%s'] group by $operator := $o/operator
            let $load := sum($o/load_kg) order by $load descending return [$operator, $load]\
            """
                .formatted(pollutant),
            () ->
                sums(
                        reaches(all.all())
                            .flatMap(r -> r.outfalls.stream())
                            .filter(o -> o.pollutant.equals(pollutant)),
                        Outfall::operator,
                        Outfall::loadKg)
                    .ranked()),
        scalar(
            "length-behind-dams",
            "sum(//upstream/_[ancestor::_/dam/height_m >= %s]/length_m)".formatted(height),
            () ->
                all.all()
                    .flatMap(b -> b.reaches.under(r -> r.dam != null && r.dam.heightM >= height))
                    .mapToLong(Reach::lengthM)
                    .sum()),
        topTen(
            "load-above-gauges",
            """
            for $r in /json/_[country = '%s']//upstream/_[gauge]
            let $load := sum($r//outfalls/_[pollutant = '%s']/load_kg)
            order by $load descending return [$r/gauge/site, $load]\
            """
                .formatted(country, pollutant),
            () ->
                first(
                        all.where(b -> b.country.equals(country))
                            .flatMap(
                                b -> b.reaches.with(b.reaches.subtreeSums(r -> r.load(pollutant))))
                            .filter(gauged -> gauged.getKey().gauge != null),
                        comparingLong(gauged -> -gauged.getValue()))
                    .map(gauged ->
                        row(requireNonNull(gauged.getKey().gauge).site, gauged.getValue()))),
        scalar(
            "surveys-that-mention",
            "count(//upstream/_[impaired = true()][contains(lower-case(survey), '%s')])"
                .formatted(topic),
            () ->
                reaches(all.all())
                    .filter(r -> r.impaired && r.survey != null && r.survey.mentions(topic))
                    .count()),
        scalar(
            "named-rivers",
            "count(distinct-values(/json/_[country = '%s']//river))".formatted(country),
            () ->
                distinct(
                    reaches(all.where(b -> b.country.equals(country)))
                        .flatMap(r -> Stream.<String>ofNullable(r.river)))),
        table(
            "where-impairment-begins",
            """
            for $r in //upstream/_[impaired = true()][outfalls/_/pollutant = '%s']
            where not($r/upstream/_/impaired = true())
            group by $cover := $r/land_cover return [$cover, count($r)]\
            """
                .formatted(pollutant),
            () ->
                counts(
                        all.all()
                            .flatMap(b -> b.reaches.with(impairedInflows(b.reaches)))
                            .filter(reach -> reach.getValue() == 0)
                            .map(reach -> reach.getKey())
                            .filter(r -> r.impaired && r.load(pollutant) > 0)
                            .map(Reach::landCover))
                    .byKey()),
        table(
            "join-transfers-by-receiving-country",
            """
            for $d in //dam[height_m >= %s], $b in /json/_ where $d/diverts_to = $b/basin_id
            group by $country := $b/country order by count($d) descending return [$country, count($d)]\
            """
                .formatted(height),
            () ->
                counts(
                        reaches(all.all())
                            .flatMap(r -> Stream.<Dam>ofNullable(r.dam))
                            .filter(d -> d.heightM >= height && d.divertsTo != null)
                            .flatMap(d -> all.at(d.receiver))
                            .map(Basin::country))
                    .ranked()),
        topTen(
            "join-operators-that-pollute-abroad",
            """
            let $abroad := /json/_[country != '%1$s']//upstream/_[impaired = true()]/outfalls/_/operator
            for $o in /json/_[country = '%1$s']//outfalls/_[operator = $abroad]
            group by $operator := $o/operator order by count($o) descending return [$operator, count($o)]\
            """
                .formatted(country),
            () ->
                matched(
                        all.all().flatMap(b -> discharges(b, country)),
                        d -> d.outfall.operator,
                        Discharge::atHome,
                        d -> !d.atHome && d.intoImpaired)
                    .ranked()));
  }

  /** For each reach, how many of those that flow straight into it are impaired. */
  private static long[] impairedInflows(Tree<Reach> reaches) {
    long[] inflows = new long[reaches.nodes().size()];
    for (int i = 1; i < inflows.length; i++) {
      inflows[reaches.parents()[i]] += reaches.nodes().get(i).impaired ? 1 : 0;
    }
    return inflows;
  }

  private static Stream<Discharge> discharges(Basin basin, String home) {
    boolean atHome = basin.country.equals(home);
    return basin
        .reaches
        .all()
        .flatMap(r -> r.outfalls.stream().map(o -> new Discharge(o, r.impaired, atHome)));
  }
}
