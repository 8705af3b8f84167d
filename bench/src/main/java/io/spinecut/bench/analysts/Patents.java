package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.distinctCounts;
import static io.spinecut.bench.analysts.Groups.medians;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;

import java.util.List;
import java.util.stream.Stream;

/** Granted patents, after the bibliographic files of the United States patent office. */
record Patents(long size) implements Dump<Patents.Patent> {
  record Patent(
      long index,
      Time filed,
      Time granted,
      Prose title,
      Prose summary,
      List<Cpc> classes,
      int claims,
      List<Long> inventors,
      long firm,
      boolean assigned,
      List<Citation> citations) {
    String assignee() {
      return Words.name(firm) + (firm % 3 == 0 ? " Co., Ltd." : " Inc.");
    }

    boolean heldBy(String name) {
      return assigned && assignee().equals(name);
    }

    boolean in(String subclass) {
      return classes.stream().anyMatch(c -> c.subclass.equals(subclass));
    }

    int year() {
      return granted.written().getYear();
    }
  }

  record Cpc(String subclass, String group) {}

  record Citation(long index, boolean byExaminer) {}

  @Override
  public String name() {
    return "patents";
  }

  @Override
  public String root() {
    return "us-patent-grants";
  }

  @Override
  public Patent record(long index, Dice dice) {
    long firm = dice.zipf(2_000_000);
    Time filed = dice.time(2002, 2021);
    return new Patent(
        index,
        filed.atHomeOf(firm),
        filed.midnight().plus(Time.DAY * (200L + Math.min(4_000, dice.tail(500)))),
        dice.prose(dice.between(3, 14)),
        dice.prose(dice.between(30, 140)),
        dice.list(
            1 + dice.tail(1.5),
            () ->
                new Cpc(
                    subclass(dice.zipf(650)), (1 + dice.zipf(99)) + "/" + dice.between(10, 98))),
        1 + dice.tail(12),
        dice.list(1 + dice.tail(1.5), () -> dice.key(8_000_000)),
        firm,
        dice.percent(91),
        dice.list(dice.tail(4), () -> new Citation(dice.key(1 + size / 2_800), dice.percent(35))));
  }

  private static String subclass(int rank) {
    return "" + "GHABCFED".charAt(rank % 8) + (10 + rank / 8 % 13) + "FLKNBCD".charAt(rank / 104);
  }

  private static String number(long index) {
    return "US" + Dice.id(index);
  }

  @Override
  public String text(Patent patent) {
    Xml xml = new Xml().open("us-patent-grant", "lang", "EN");
    xml.open("publication-reference")
        .leaf("doc-number", number(patent.index))
        .leaf("date", patent.granted.date())
        .close();
    xml.open("application-reference", "appl-type", "utility")
        .leaf("received", patent.filed)
        .close();
    xml.leaf("invention-title", patent.title).open("classifications-cpc");
    patent.classes.forEach(
        c -> xml.open("cpc").leaf("subclass", c.subclass).leaf("group", c.group).close());
    xml.close().open("references-cited");
    for (Citation citation : patent.citations) {
      xml.open("citation").leaf("doc-number", number(citation.index));
      xml.leaf("category", citation.byExaminer ? "cited by examiner" : "cited by applicant")
          .close();
    }
    xml.close().leaf("number-of-claims", patent.claims).open("inventors");
    for (long person : patent.inventors) {
      xml.open("inventor", "id", Dice.id(person))
          .leaf("last-name", Words.name(person / 20))
          .leaf("first-name", Words.name(person % 3_000));
      xml.open("address")
          .leaf("city", Words.name(person % 40_000))
          .leaf("country", Words.country(person))
          .close()
          .close();
    }
    xml.close();
    if (patent.assigned) {
      xml.open("assignee").leaf("orgname", patent.assignee());
      xml.open("address").leaf("country", Words.country(patent.firm)).close().close();
    }
    return xml.open("abstract").leaf("p", patent.summary, "num", "0000").close().close().toString();
  }

  @Override
  public List<Question> questions(Document<Patent> patents, Dice dice) {
    Patent wanted = patents.any(dice);
    String firm = patents.any(dice).assignee();
    String subclass = subclass(dice.zipf(20));
    String topic = Words.topic(dice);
    int year = dice.between(2008, 2021);
    return List.of(
        table(
            "look-up",
            """
            for $p in //us-patent-grant[publication-reference/doc-number = '%s']
            return [$p/invention-title, $p/publication-reference/date, count($p//citation)]\
            """
                .formatted(number(wanted.index)),
            () -> Stream.of(row(wanted.title, wanted.granted.date(), wanted.citations.size()))),
        topTen(
            "prior-art",
            """
            for $p in //us-patent-grant[.//cpc/subclass = '%s'][contains(lower-case(abstract), '%s')]
            order by $p/publication-reference/date descending
            return [$p/publication-reference/doc-number, $p/invention-title]\
            """
                .formatted(subclass, topic),
            () ->
                first(
                        patents.where(p -> p.in(subclass) && p.summary.mentions(topic)),
                        comparingLong(p -> -p.granted.second()))
                    .map(p -> row(number(p.index), p.title))),
        table(
            "portfolio-a-year",
            """
            for $p in //us-patent-grant[assignee/orgname = '%s']
            group by $y := year-from-date($p/publication-reference/date) order by $y return [$y, count($p)]\
            """
                .formatted(firm),
            () -> counts(patents.where(p -> p.heldBy(firm)).map(Patent::year)).byKey()),
        topTen(
            "top-assignees",
            """
            for $p in //us-patent-grant[assignee][starts-with(publication-reference/date, '%s')]
            group by $firm := $p/assignee/orgname order by count($p) descending return [$firm, count($p)]\
            """
                .formatted(year),
            () ->
                counts(patents.where(p -> p.assigned && p.year() == year).map(Patent::assignee))
                    .ranked()),
        topTen(
            "most-cited",
            """
            for $c in //citation[category = 'cited by examiner'] group by $n := $c/doc-number
            order by count($c) descending return [$n, count($c)]\
            """,
            () ->
                counts(
                        patents
                            .all()
                            .flatMap(p -> p.citations.stream())
                            .filter(Citation::byExaminer)
                            .map(c -> number(c.index)))
                    .ranked()),
        table(
            "inventors-by-country",
            """
            for $i in //us-patent-grant[.//cpc/subclass = '%s']/inventors/inventor
            group by $c := $i/address/country let $n := count(distinct-values($i/@id))
            order by $n descending return [$c, $n]\
            """
                .formatted(subclass),
            () ->
                distinctCounts(
                        patents.where(p -> p.in(subclass)).flatMap(p -> p.inventors.stream()),
                        Words::country,
                        person -> person)
                    .ranked()),
        table(
            "days-pending-by-section",
            """
            for $p in //us-patent-grant
            let $days := (to-unix-time($p/publication-reference/date)
              - to-unix-time($p/application-reference/received)) idiv 86400
            group by $section := substring($p/classifications-cpc/cpc[1]/subclass, 1, 1)
            return [$section, median($days)]\
            """,
            () ->
                medians(
                        patents.all(),
                        p -> p.classes.getFirst().subclass.charAt(0),
                        p -> (p.granted.second() - p.filed.second()) / Time.DAY)
                    .byKey()),
        scalar(
            "international-teams",
            """
            count(//us-patent-grant[publication-reference/date >= '%s-01-01']
              [count(distinct-values(inventors/inventor/address/country)) > 1])\
            """
                .formatted(year),
            () ->
                patents
                    .where(p ->
                        p.year() >= year
                            && p.inventors.stream().map(Words::country).distinct().count() > 1)
                    .count()),
        topTen(
            "join-whom-a-firm-cites",
            """
            for $c in //us-patent-grant[assignee/orgname = '%s']//citation, $p in //us-patent-grant[assignee]
            where $p/publication-reference/doc-number = $c/doc-number
            group by $firm := $p/assignee/orgname order by count($c) descending return [$firm, count($c)]\
            """
                .formatted(firm),
            () ->
                counts(
                        patents
                            .where(p -> p.heldBy(firm))
                            .flatMap(p -> cited(patents, p))
                            .filter(Patent::assigned)
                            .map(Patent::assignee))
                    .ranked()),
        scalar(
            "join-patents-citing-a-firm",
            """
            let $held := //us-patent-grant[assignee/orgname = '%s']/publication-reference/doc-number
            return count(//us-patent-grant[starts-with(publication-reference/date, '%s')]
              [references-cited/citation/doc-number = $held])\
            """
                .formatted(firm, year),
            () ->
                patents
                    .where(p ->
                        p.year() == year && cited(patents, p).anyMatch(other -> other.heldBy(firm)))
                    .count()));
  }

  private static Stream<Patent> cited(Document<Patent> patents, Patent patent) {
    return patent.citations.stream().flatMap(citation -> patents.at(citation.index));
  }
}
