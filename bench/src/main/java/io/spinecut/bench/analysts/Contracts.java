package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.distinct;
import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.median;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.sums;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Public tenders and their awards, after the Open Contracting Data Standard. */
record Contracts(long size) implements Dump<Contracts.Notice> {
  record Party(String id, String name, String country) {}

  record Value(long amount, String currency) {}

  record Tender(
      Prose description,
      String procurementMethod,
      String cpv,
      Value value,
      int numberOfTenderers) {}

  record Award(String status, Party supplier, Value value) {}

  record Notice(
      String ocid,
      Time date,
      Party buyer,
      Tender tender,
      List<Award> awards,
      @Nullable String framework,
      @JsonIgnore long related) {
    long awarded() {
      return awards.stream().mapToLong(award -> award.value.amount).sum();
    }
  }

  @Override
  public String name() {
    return "contracts";
  }

  @Override
  public Notice record(long index, Dice dice) {
    int buyer = dice.zipf(800_000);
    String currency = dice.pick("EUR", "GBP", "PLN", "UAH", "MXN");
    long related = dice.below(1 + size / 2000);
    Tender tender =
        new Tender(
            dice.prose(5 + dice.tail(15)),
            dice.pick("open", "direct", "selective", "limited"),
            Long.toString(10_000_000 + Dice.hash(dice.zipf(9000)) % 89_000_000),
            new Value(500 + dice.tail(40_000), currency),
            1 + dice.tail(2));
    return new Notice(
        ocid(index),
        dice.time(2016, 2024).atHomeOf(buyer),
        party(buyer),
        tender,
        dice.list(
            dice.zipf(7),
            () ->
                new Award(
                    dice.pick("active", "pending", "cancelled"),
                    party(800_000L + dice.zipf(30_000_000) + dice.below(200)),
                    new Value(100 + dice.tail(20_000), currency))),
        dice.maybe(20, ocid(related)),
        related);
  }

  private static String ocid(long index) {
    return "ocds-b5fd17-" + Long.toHexString(Dice.id(index));
  }

  private static Party party(long rank) {
    String country = new Dice(5, rank).pick("FR", "PL", "DE", "GB", "UA", "ES", "MX", "IT", "CZ");
    return new Party(country + "-" + Dice.id(rank), Words.name(rank), country);
  }

  @Override
  public String text(Notice notice) {
    return Json.CAMEL.write(notice);
  }

  @Override
  public List<Question> questions(Document<Notice> all, Dice dice) {
    Notice wanted = all.any(dice);
    Party buyer = party(dice.between(3, 60));
    String division = wanted.tender.cpv.substring(0, 2);
    String topic = Words.topic(dice);
    return List.of(
        topTen(
            "latest-of-a-buyer",
            """
            for $n in /json/_[buyer/id = '%s'] order by xs:dateTime($n/date) descending
            return [$n/ocid, $n/date, $n/tender/value/amount]\
            """
                .formatted(buyer.id),
            () ->
                first(all.where(n -> n.buyer.equals(buyer)), comparingLong(n -> -n.date.second()))
                    .map(n -> row(n.ocid, n.date, n.tender.value.amount))),
        table(
            "single-bids",
            """
            for $n in /json/_[tender/numberOfTenderers = 1 and tender/procurementMethod = 'open']
            group by $c := $n/buyer/country return [$c, count($n)]\
            """,
            () ->
                counts(
                        all.where(n ->
                                n.tender.numberOfTenderers == 1
                                    && n.tender.procurementMethod.equals("open"))
                            .map(n -> n.buyer.country))
                    .byKey()),
        table(
            "a-sector-by-year",
            """
            for $n in /json/_[starts-with(tender/cpv, '%s')][tender/value/currency = 'EUR']
            group by $y := year-from-dateTime(xs:dateTime($n/date))
            return [$y, sum($n/tender/value/amount)]\
            """
                .formatted(division),
            () ->
                sums(
                        all.where(n ->
                            n.tender.cpv.startsWith(division)
                                && n.tender.value.currency.equals("EUR")),
                        n -> n.date.written().getYear(),
                        n -> n.tender.value.amount)
                    .byKey()),
        topTen(
            "top-suppliers",
            """
            for $a in /json/_/awards/_[status = 'active'][value/currency = 'EUR']
            group by $s := $a/supplier/id let $total := sum($a/value/amount)
            order by $total descending return [$s, $total]\
            """,
            () ->
                sums(
                        all.all()
                            .flatMap(n -> n.awards.stream())
                            .filter(
                                a -> a.status.equals("active") && a.value.currency.equals("EUR")),
                        a -> a.supplier.id,
                        a -> a.value.amount)
                    .ranked()),
        scalar(
            "over-budget",
            "count(/json/_[sum(awards/_/value/amount) > 1.5 * tender/value/amount])",
            () -> all.where(n -> 2 * n.awarded() > 3 * n.tender.value.amount).count()),
        scalar(
            "median-bids-on-a-topic",
            "median(//tender[matches(description, '%s', 'i')]/numberOfTenderers)".formatted(topic),
            () ->
                median(
                    all.where(n -> n.tender.description.mentions(topic))
                        .mapToLong(n -> n.tender.numberOfTenderers))),
        scalar(
            "cross-border",
            """
            count(for $n in /json/_, $a in $n/awards/_
            where $a/supplier/country != $n/buyer/country return $a)\
            """,
            () ->
                all.all()
                    .flatMap(n ->
                        n.awards.stream().filter(a -> !a.supplier.country.equals(n.buyer.country)))
                    .count()),
        scalar(
            "direct-suppliers",
            """
            count(distinct-values(/json/_[tender/procurementMethod = 'direct']//supplier/id))\
            """,
            () ->
                distinct(
                    all.where(n -> n.tender.procurementMethod.equals("direct"))
                        .flatMap(n -> n.awards.stream())
                        .map(a -> a.supplier.id))),
        scalar(
            "join-under-a-buyers-frameworks",
            """
            sum(for $f in /json/_[buyer/id = '%s'], $n in /json/_[framework = $f/ocid]
            return count($n/awards/_))\
            """
                .formatted(buyer.id),
            () ->
                all.where(n ->
                        n.framework != null
                            && all.at(n.related).anyMatch(f -> f.buyer.equals(buyer)))
                    .mapToLong(n -> n.awards.size())
                    .sum()),
        scalar(
            "join-before-their-framework",
            """
            count(for $n in /json/_, $f in /json/_ where $n/framework = $f/ocid
            and xs:dateTime($n/date) < xs:dateTime($f/date) return $n)\
            """,
            () ->
                all.where(n ->
                        n.framework != null
                            && all.at(n.related).anyMatch(f -> n.date.second() < f.date.second()))
                    .count()));
  }
}
