package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.medians;
import static io.spinecut.bench.analysts.Groups.sums;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Charities' tax returns, after the Form 990 files of the Internal Revenue Service. */
record Charities(long size) implements Dump<Charities.Filing> {
  private static final String[] STATES =
      "CA NY TX FL PA OH IL MA MI NC VA NJ WA GA MN CO WI MD MO IN TN OR DC AZ CT".split(" ");

  record Filing(
      long index,
      Time filed,
      int year,
      String state,
      Prose mission,
      int employees,
      long gifts,
      long fees,
      long expenses,
      List<Officer> officers,
      List<Grant> grants) {
    String name() {
      return Words.name(Dice.hash(index) % 9_000_000)
          + new Dice(5, index).pick(" Foundation", " Inc", " Society", " Health & Care");
    }

    long revenue() {
      return gifts + fees;
    }
  }

  record Officer(long person, String title, int hours, int pay) {
    String name() {
      return Words.name(person % 3_000) + " " + Words.name(person / 50);
    }
  }

  record Grant(long recipient, int amount, Prose purpose) {}

  @Override
  public String name() {
    return "charities";
  }

  @Override
  public String root() {
    return "Returns";
  }

  @Override
  public Filing record(long index, Dice dice) {
    Time filed = dice.time(2014, 2025).atHomeOf(index);
    long scale = 20L + dice.tail(400);
    long gifts = scale * dice.tail(500) + dice.below(1_000);
    long fees = dice.percent(60) ? scale * dice.tail(600) : 0;
    return new Filing(
        index,
        filed,
        filed.written().getYear() - 1 - dice.zipf(2),
        dice.pick(STATES),
        dice.prose(5 + dice.tail(18)),
        dice.tail(6),
        gifts,
        fees,
        (gifts + fees) * dice.between(55, 125) / 100,
        dice.list(
            1 + dice.tail(3),
            () ->
                new Officer(
                    dice.key(20_000_000),
                    dice.pick(
                        "DIRECTOR",
                        "Director",
                        "PRESIDENT",
                        "Treasurer",
                        "SECRETARY",
                        "Executive Director",
                        "CEO",
                        "President & CEO",
                        "Trustee"),
                    1 + dice.zipf(60),
                    dice.percent(30) ? dice.tail(50_000) : 0)),
        dice.list(
            dice.percent(20) ? 1 + dice.tail(5) : 0,
            () ->
                new Grant(
                    dice.key(1 + size / 2_700),
                    5_000 + dice.tail(12_000),
                    dice.prose(dice.between(2, 7)))));
  }

  private static String ein(long index) {
    return Long.toString(100_000_000_000L + Dice.id(index)).substring(1);
  }

  @Override
  public String text(Filing filing) {
    Xml xml = new Xml().open("Return", "returnVersion", filing.year + "v4.0").open("ReturnHeader");
    xml.leaf("ReturnTs", filing.filed)
        .leaf("TaxYr", filing.year)
        .open("Filer")
        .leaf("EIN", ein(filing.index))
        .leaf("BusinessName", filing.name());
    xml.open("USAddress")
        .leaf("CityNm", Words.name(Dice.hash(filing.index) % 20_000))
        .leaf("StateCd", filing.state)
        .close()
        .close()
        .close();
    xml.open("ReturnData")
        .open("IRS990")
        .leaf("MissionDesc", filing.mission)
        .leaf("EmployeeCnt", filing.employees);
    xml.leaf("ContributionsAmt", filing.gifts)
        .leaf("ProgramRevenueAmt", filing.fees == 0 ? null : filing.fees);
    xml.leaf("TotalRevenueAmt", filing.revenue()).leaf("TotalExpensesAmt", filing.expenses);
    for (Officer officer : filing.officers) {
      xml.open("OfficerGrp").leaf("PersonNm", officer.name()).leaf("TitleTxt", officer.title);
      xml.leaf("HoursPerWeekRt", officer.hours + ".00")
          .leaf("CompensationAmt", officer.pay)
          .close();
    }
    xml.close();
    if (!filing.grants.isEmpty()) {
      xml.open("IRS990ScheduleI");
      for (Grant grant : filing.grants) {
        xml.open("RecipientTable").leaf("RecipientEIN", ein(grant.recipient));
        xml.leaf("CashGrantAmt", grant.amount).leaf("PurposeOfGrantTxt", grant.purpose).close();
      }
      xml.close();
    }
    return xml.close().close().toString();
  }

  @Override
  public List<Question> questions(Document<Filing> filings, Dice dice) {
    Filing wanted = filings.any(dice);
    String state = dice.pick(STATES);
    String topic = Words.topic(dice);
    int year = dice.between(2015, 2023);
    return List.of(
        table(
            "look-up",
            """
            for $r in /Returns/Return[ReturnHeader/Filer/EIN = '%s']
            return [$r//BusinessName, $r//TaxYr, $r//TotalRevenueAmt, $r//TotalExpensesAmt]\
            """
                .formatted(ein(wanted.index)),
            () -> Stream.of(row(wanted.name(), wanted.year, wanted.revenue(), wanted.expenses))),
        topTen(
            "largest-of-a-state",
            """
            for $r in /Returns/Return[ReturnHeader/TaxYr = %s][.//StateCd = '%s']
            let $revenue := number($r/ReturnData/IRS990/TotalRevenueAmt)
            order by $revenue descending return [$r/ReturnHeader/Filer/BusinessName, $revenue]\
            """
                .formatted(year, state),
            () ->
                first(
                        filings.where(f -> f.year == year && f.state.equals(state)),
                        comparingLong(f -> -f.revenue()))
                    .map(f -> row(f.name(), f.revenue()))),
        table(
            "gifts-to-a-cause",
            """
            for $r in /Returns/Return[matches(ReturnData/IRS990/MissionDesc, '%s', 'i')]
            group by $y := $r/ReturnHeader/TaxYr order by $y
            return [$y, sum($r/ReturnData/IRS990/ContributionsAmt)]\
            """
                .formatted(topic),
            () ->
                sums(filings.where(f -> f.mission.mentions(topic)), Filing::year, Filing::gifts)
                    .byKey()),
        topTen(
            "best-paid-chiefs",
            """
            for $r in /Returns/Return[ReturnHeader/TaxYr = %s], $o in $r//OfficerGrp
            where contains(upper-case($o/TitleTxt), 'CEO') order by number($o/CompensationAmt) descending
            return [$o/PersonNm, $r/ReturnHeader/Filer/BusinessName, $o/CompensationAmt]\
            """
                .formatted(year),
            () ->
                first(
                        filings
                            .where(f -> f.year == year)
                            .flatMap(f ->
                                f.officers.stream()
                                    .filter(o -> o.title.contains("CEO"))
                                    .map(o -> Map.entry(f, o))),
                        comparingLong(job -> -job.getValue().pay))
                    .map(job ->
                        row(job.getValue().name(), job.getKey().name(), job.getValue().pay))),
        table(
            "deficits-by-state",
            """
            for $r in /Returns/Return[ReturnHeader/TaxYr >= %s] let $f := $r/ReturnData/IRS990
            where $f/TotalRevenueAmt - $f/TotalExpensesAmt < 0
            group by $s := $r/ReturnHeader/Filer/USAddress/StateCd
            order by count($r) descending return [$s, count($r)]\
            """
                .formatted(year),
            () ->
                counts(
                        filings
                            .where(f -> f.year >= year && f.revenue() < f.expenses)
                            .map(Filing::state))
                    .ranked()),
        scalar(
            "half-spent-on-officers",
            """
            count(//IRS990[TotalExpensesAmt > 100000]
              [sum(OfficerGrp/CompensationAmt) > 0.5 * TotalExpensesAmt])\
            """,
            () ->
                filings
                    .where(f ->
                        f.expenses > 100_000
                            && 2 * f.officers.stream().mapToLong(Officer::pay).sum() > f.expenses)
                    .count()),
        table(
            "full-time-pay-by-title",
            """
            for $o in //OfficerGrp[HoursPerWeekRt >= 35][CompensationAmt > 0]
            group by $title := upper-case($o/TitleTxt) return [$title, median($o/CompensationAmt)]\
            """,
            () ->
                medians(
                        filings
                            .all()
                            .flatMap(f -> f.officers.stream())
                            .filter(o -> o.hours >= 35 && o.pay > 0),
                        o -> o.title.toUpperCase(Locale.ROOT),
                        Officer::pay)
                    .byKey()),
        topTen(
            "most-seats",
            """
            for $o in /Returns/Return[ReturnHeader/TaxYr = %s]//OfficerGrp group by $name := $o/PersonNm
            order by count($o) descending return [$name, count($o)]\
            """
                .formatted(year),
            () ->
                counts(
                        filings
                            .where(f -> f.year == year)
                            .flatMap(f -> f.officers.stream())
                            .map(Officer::name))
                    .ranked()),
        table(
            "join-where-grants-go",
            """
            for $g in /Returns/Return[.//StateCd = '%s']//RecipientTable, $to in //Filer
            where $to/EIN = $g/RecipientEIN group by $s := $to/USAddress/StateCd
            order by sum($g/CashGrantAmt) descending return [$s, sum($g/CashGrantAmt)]\
            """
                .formatted(state),
            () ->
                sums(
                        filings
                            .where(f -> f.state.equals(state))
                            .flatMap(f -> f.grants.stream())
                            .flatMap(g ->
                                filings.at(g.recipient).map(to -> Map.entry(to.state, g.amount))),
                        Map.Entry::getKey,
                        Map.Entry::getValue)
                    .ranked()),
        scalar(
            "join-grants-to-non-filers",
            """
            sum(/Returns/Return[ReturnHeader/TaxYr = %s]
              //RecipientTable[not(RecipientEIN = //Filer/EIN)]/CashGrantAmt)\
            """
                .formatted(year),
            () ->
                filings
                    .where(f -> f.year == year)
                    .flatMap(f -> f.grants.stream())
                    .filter(g -> filings.at(g.recipient).findAny().isEmpty())
                    .mapToLong(Grant::amount)
                    .sum()));
  }
}
