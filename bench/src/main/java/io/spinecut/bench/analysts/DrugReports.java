package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.means;
import static io.spinecut.bench.analysts.Groups.unmatched;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports of side effects, after the quarterly files of the FDA's adverse event system. */
record DrugReports(long size) implements Dump<DrugReports.Report> {
  /** A follow-up names the report that it adds to. */
  record Report(
      long index,
      Time received,
      int sender,
      String country,
      boolean serious,
      boolean fatal,
      @Nullable Long linked,
      @Nullable Integer age,
      int sex,
      List<Integer> reactions,
      List<Drug> drugs,
      @Nullable Prose narrative) {
    boolean suspects(String substance) {
      return drugs.stream().anyMatch(d -> d.suspect && d.substance.equals(substance));
    }

    Stream<String> terms() {
      return reactions.stream().map(DrugReports::term);
    }

    String organization() {
      return Words.name(sender) + " Pharma";
    }

    int year() {
      return received.written().getYear();
    }
  }

  record Drug(
      boolean suspect,
      String substance,
      int brand,
      @Nullable Long lot,
      @Nullable Integer dose,
      int indication) {}

  @Override
  public String name() {
    return "drug-reports";
  }

  @Override
  public String root() {
    return "ichicsr";
  }

  @Override
  public Report record(long index, Dice dice) {
    int sender = dice.zipf(6_000);
    boolean serious = dice.percent(55);
    return new Report(
        index,
        dice.time(2013, 2025).atHomeOf(sender),
        sender,
        Words.country(dice.below(10_000)),
        serious,
        serious && dice.percent(16),
        dice.maybe(20, dice.below(1 + size / 2_100)),
        dice.maybe(62, dice.between(0, 45) + dice.between(0, 55)),
        dice.percent(60) ? 2 : 1,
        dice.list(1 + dice.tail(1.3), () -> dice.zipf(24_000)).stream().distinct().toList(),
        dice.list(
            1 + dice.tail(1.4),
            () -> {
              int rank = dice.zipf(15_000);
              return new Drug(
                  dice.percent(55),
                  substance(rank),
                  rank * 20 + dice.zipf(20),
                  dice.maybe(35, dice.key(20_000_000)),
                  dice.maybe(60, 5 + 5 * dice.tail(10)),
                  dice.zipf(24_000));
            }),
        dice.maybe(40, dice.prose(8 + dice.tail(30))));
  }

  private static String substance(int rank) {
    return Words.name(rank) + (rank % 2 == 0 ? "umab" : "azole");
  }

  private static String term(int rank) {
    return Words.name(rank) + (rank % 3 == 0 ? "itis" : " disorder");
  }

  private static String batch(long lot) {
    return "L" + Dice.id(lot);
  }

  @Override
  public String text(Report report) {
    Xml xml = new Xml().open("safetyreport").leaf("safetyreportid", Dice.id(report.index));
    xml.leaf("occurcountry", report.country).leaf("receivedate", report.received);
    xml.leaf("serious", report.serious ? 1 : 2).leaf("seriousnessdeath", report.fatal ? 1 : null);
    if (report.linked != null) {
      xml.open("linkedreport").leaf("linkreportnumb", Dice.id(report.linked)).close();
    }
    xml.open("sender").leaf("senderorganization", report.organization()).close();
    xml.open("patient").leaf("patientonsetage", report.age).leaf("patientsex", report.sex);
    report.terms().forEach(term -> xml.open("reaction").leaf("reactionmeddrapt", term).close());
    for (Drug drug : report.drugs) {
      xml.open("drug")
          .leaf("drugcharacterization", drug.suspect ? 1 : 2)
          .leaf("medicinalproduct", Words.name(drug.brand));
      xml.leaf("drugbatchnumb", drug.lot == null ? null : batch(drug.lot))
          .leaf("drugdosage", drug.dose, "unit", "mg");
      xml.leaf("drugindication", term(drug.indication));
      xml.open("activesubstance").leaf("activesubstancename", drug.substance).close().close();
    }
    return xml.leaf("narrativeincludeclinical", report.narrative).close().close().toString();
  }

  @Override
  public List<Question> questions(Document<Report> reports, Dice dice) {
    Report wanted = reports.any(dice);
    String substance = substance(dice.zipf(40));
    String term = term(dice.zipf(40));
    String topic = Words.topic(dice);
    int year = dice.between(2018, 2024);
    Time from = Time.startOf(year);
    String suspected =
        "patient/drug[drugcharacterization = 1]/activesubstance/activesubstancename = '%s'"
            .formatted(substance);
    return List.of(
        topTen(
            "reactions-to-a-drug",
            """
            for $r in //safetyreport[%s]/patient/reaction
            group by $term := $r/reactionmeddrapt order by count($r) descending return [$term, count($r)]\
            """
                .formatted(suspected),
            () ->
                counts(reports.where(r -> r.suspects(substance)).flatMap(Report::terms)).ranked()),
        table(
            "two-by-two",
            """
            for $r in //safetyreport
            group by $drug := $r/%s, $event := $r/patient/reaction/reactionmeddrapt = '%s'
            return [$drug, $event, count($r)]\
            """
                .formatted(suspected, term),
            () ->
                counts(
                        reports
                            .all()
                            .map(r -> row(r.suspects(substance), r.terms().anyMatch(term::equals))))
                    .byKey()),
        table(
            "look-up",
            """
            for $r in //safetyreport[safetyreportid = %s]
            return [$r/receivedate, $r/occurcountry, string-join($r//reactionmeddrapt, '; ')]\
            """
                .formatted(Dice.id(wanted.index)),
            () ->
                Stream.of(
                    row(
                        wanted.received,
                        wanted.country,
                        String.join("; ", wanted.terms().toList())))),
        table(
            "serious-a-month",
            """
            for $r in //safetyreport[serious = 1][%s]
            group by $m := format-dateTime(xs:dateTime($r/receivedate), '[Y]-[M01]')
            order by $m return [$m, count($r)]\
            """
                .formatted(suspected),
            () ->
                counts(
                        reports
                            .where(r -> r.serious && r.suspects(substance))
                            .map(r -> r.received.date().substring(0, 7)))
                    .byKey()),
        topTen(
            "drugs-in-deaths",
            """
            for $r in /ichicsr/safetyreport[seriousnessdeath = 1][xs:dateTime(receivedate) >= xs:dateTime('%s')],
              $s in distinct-values($r/patient/drug[drugcharacterization = 1]//activesubstancename)
            group by $name := $s order by count($r) descending return [$name, count($r)]\
            """
                .formatted(from),
            () ->
                counts(
                        reports
                            .where(r -> r.fatal && r.received.second() >= from.second())
                            .flatMap(r ->
                                r.drugs.stream()
                                    .filter(Drug::suspect)
                                    .map(Drug::substance)
                                    .distinct()))
                    .ranked()),
        table(
            "drugs-taken-by-age",
            """
            for $p in //patient[patientonsetage] let $n := count($p/drug)
            group by $decade := floor($p/patientonsetage div 10) * 10
            order by $decade return [$decade, round(avg($n), 2)]\
            """,
            () ->
                means(
                        reports.where(r -> r.age != null),
                        r -> Objects.requireNonNull(r.age) / 10 * 10,
                        r -> r.drugs.size())
                    .byKey()),
        topTen(
            "suspect-batches",
            """
            for $d in //safetyreport[serious = 1]//drug[drugcharacterization = 1][drugbatchnumb]
            group by $lot := $d/drugbatchnumb order by count($d) descending return [$lot, count($d)]\
            """,
            () ->
                counts(
                        reports
                            .where(Report::serious)
                            .flatMap(r -> r.drugs.stream())
                            .filter(Drug::suspect)
                            .flatMap(d -> Stream.ofNullable(d.lot))
                            .map(DrugReports::batch))
                    .ranked()),
        table(
            "narratives-by-country",
            """
            for $r in //safetyreport[contains(lower-case(patient/narrativeincludeclinical), '%s')]
            group by $c := $r/occurcountry order by count($r) descending return [$c, count($r)]\
            """
                .formatted(topic),
            () ->
                counts(
                        reports
                            .where(r -> r.narrative != null && r.narrative.mentions(topic))
                            .map(Report::country))
                    .ranked()),
        topTen(
            "join-new-reactions",
            """
            let $reports := //safetyreport[%1$s]
            let $known := $reports[year-from-dateTime(receivedate) < %2$s]//reactionmeddrapt
            for $t in $reports[year-from-dateTime(receivedate) >= %2$s]//reactionmeddrapt[not(. = $known)]
            group by $term := string($t) order by count($t) descending return [$term, count($t)]\
            """
                .formatted(suspected, year),
            () ->
                unmatched(
                        reports
                            .where(r -> r.suspects(substance))
                            .flatMap(r -> r.terms().map(t -> Map.entry(t, r.year()))),
                        Map.Entry::getKey,
                        seen -> seen.getValue() >= year,
                        seen -> seen.getValue() < year)
                    .ranked()),
        topTen(
            "join-first-called-mild",
            """
            for $later in //safetyreport[serious = 1], $first in //safetyreport[serious = 2]
            where $first/safetyreportid = $later/linkedreport/linkreportnumb
            group by $firm := $first/sender/senderorganization
            order by count($later) descending return [$firm, count($later)]\
            """,
            () ->
                counts(
                        reports
                            .where(Report::serious)
                            .flatMap(r -> Stream.ofNullable(r.linked))
                            .flatMap(reports::at)
                            .filter(r -> !r.serious)
                            .map(Report::organization))
                    .ranked()));
  }
}
