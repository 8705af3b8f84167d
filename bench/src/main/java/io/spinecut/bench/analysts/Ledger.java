package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.groups;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.math.BigDecimal.ZERO;
import static java.util.Comparator.comparing;
import static java.util.Comparator.reverseOrder;
import static java.util.stream.Collectors.reducing;

import java.math.BigDecimal;
import java.util.List;

/** Invoices with amounts at three depths, of which a few are huge or have many decimals. */
record Ledger(long size) implements Dump<Ledger.Invoice> {
  record Charge(BigDecimal amount) {}

  record Line(BigDecimal amount, int quantity, Charge tax) {}

  record Invoice(long id, String account, BigDecimal amount, List<Line> lines) {
    BigDecimal ofLines() {
      return lines.stream().map(Line::amount).reduce(ZERO, BigDecimal::add);
    }

    BigDecimal largestLine() {
      return lines.stream().map(Line::amount).reduce(ZERO, BigDecimal::max);
    }

    BigDecimal everything() {
      return lines.stream().map(it -> it.tax.amount).reduce(amount.add(ofLines()), BigDecimal::add);
    }
  }

  @Override
  public String name() {
    return "ledger";
  }

  @Override
  public Invoice record(long index, Dice dice) {
    return new Invoice(
        index,
        Words.name(dice.zipf(300)),
        amount(dice),
        dice.list(
            1 + dice.tail(2),
            () -> new Line(amount(dice), dice.between(1, 9), new Charge(amount(dice)))));
  }

  private static BigDecimal amount(Dice dice) {
    if (dice.percent(0.3)) {
      return BigDecimal.valueOf(dice.below(100_000_000_000_000_000L), 1);
    }
    return dice.percent(10)
        ? BigDecimal.valueOf(1_000 + dice.tail(5e7), 6)
        : BigDecimal.valueOf(dice.tail(5_000), 2);
  }

  @Override
  public String text(Invoice invoice) {
    return Json.CAMEL.write(invoice);
  }

  @Override
  public List<Question> questions(Document<Invoice> all, Dice dice) {
    return List.of(
        scalar(
            "all-amounts",
            "sum(//amount)",
            () -> all.all().map(Invoice::everything).reduce(ZERO, BigDecimal::add)),
        table(
            "lines-by-account",
            "for $i in /json/_ group by $a := $i/account return [$a, sum($i/lines/_/amount)]",
            () ->
                groups(
                        all.all(),
                        Invoice::account,
                        reducing(ZERO, Invoice::ofLines, BigDecimal::add))
                    .byKey()),
        scalar(
            "lines-over-the-total",
            "count(/json/_[sum(lines/_/amount) > amount])",
            () -> all.where(i -> i.ofLines().compareTo(i.amount) > 0).count()),
        scalar(
            "gross",
            "sum(/json/_/lines/_/(amount * quantity + tax/amount))",
            () ->
                all.all()
                    .flatMap(i -> i.lines.stream())
                    .map(l -> l.amount.multiply(BigDecimal.valueOf(l.quantity)).add(l.tax.amount))
                    .reduce(ZERO, BigDecimal::add)),
        topTen(
            "largest-invoices",
            "for $i in /json/_ let $s := sum($i//amount) order by $s descending return [$i/id, $s]",
            () ->
                first(all.all(), comparing(Invoice::everything, reverseOrder()))
                    .map(i -> row(i.id, i.everything()))),
        topTen(
            "largest-lines",
            """
            for $i in /json/_ let $most := max($i/lines/_/amount) order by $most descending
            return [$i/id, $most, count($i/lines/_)]\
            """,
            () ->
                first(all.all(), comparing(Invoice::largestLine, reverseOrder()))
                    .map(i -> row(i.id, i.largestLine(), i.lines.size()))));
  }
}
