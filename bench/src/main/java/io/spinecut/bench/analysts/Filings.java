package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.groups;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.math.BigDecimal.ZERO;
import static java.util.Comparator.comparing;
import static java.util.Comparator.reverseOrder;
import static java.util.stream.Collectors.reducing;

import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Companies' reported figures, after the SEC's company facts: thousands of sparse keys, arrays of
 * amounts within arrays, and a few huge values.
 */
record Filings(long size) implements Dump<Filings.Company> {
  private static final List<String> COMMON = List.of("Revenues", "Assets", "Liabilities", "Cash");

  record Figure(int year, String form, BigDecimal val, List<BigDecimal> parts) {}

  record Concept(String label, Map<String, List<Figure>> units) {}

  record Company(long cik, String name, String country, Map<String, Concept> facts) {
    Stream<Figure> inDollars(String concept) {
      return facts.get(concept) instanceof Concept found
          ? found.units.getOrDefault("USD", List.of()).stream()
          : Stream.empty();
    }

    Stream<Figure> figures() {
      return facts.values().stream()
          .flatMap(it -> it.units.values().stream())
          .flatMap(List::stream);
    }
  }

  @Override
  public String name() {
    return "filings";
  }

  @Override
  public Company record(long index, Dice dice) {
    Map<String, Concept> facts = new LinkedHashMap<>();
    for (int left = 2 + dice.tail(8); left > 0; left--) {
      int rank = dice.zipf(6_000);
      List<Figure> figures = dice.list(1 + dice.tail(1.5), () -> figure(dice));
      facts.put(
          rank < COMMON.size() ? COMMON.get(rank) : "Item" + rank,
          new Concept(Words.madeUp(rank), Map.of(dice.percent(80) ? "USD" : "shares", figures)));
    }
    return new Company(Dice.id(index), Words.name(index) + " Inc", Words.country(index), facts);
  }

  private static Figure figure(Dice dice) {
    return new Figure(
        dice.between(2010, 2024),
        dice.pick("10-Q", "10-K", "8-K"),
        amount(dice),
        dice.list(dice.percent(20) ? dice.between(1, 4) : 0, () -> amount(dice)));
  }

  private static BigDecimal amount(Dice dice) {
    if (dice.percent(0.2)) {
      return BigDecimal.valueOf(dice.below(Long.MAX_VALUE)).multiply(BigDecimal.valueOf(9_973));
    }
    return dice.percent(10)
        ? BigDecimal.valueOf(dice.below(1_000_000), 4)
        : BigDecimal.valueOf(dice.tail(1e6) * (dice.percent(25) ? 1000L : 1));
  }

  private static BigDecimal total(Stream<Figure> figures) {
    return figures.map(Figure::val).reduce(ZERO, BigDecimal::add);
  }

  @Override
  public String text(Company company) {
    return Json.CAMEL.write(company);
  }

  @Override
  public List<Question> questions(Document<Company> all, Dice dice) {
    Company wanted = all.any(dice);
    int year = dice.between(2010, 2024);
    return List.of(
        table(
            "look-up",
            "for $c in /json/_[cik = %d] return [$c/name, count($c/facts/*)]".formatted(wanted.cik),
            () -> all.where(c -> c.cik == wanted.cik).map(c -> row(c.name, c.facts.size()))),
        scalar(
            "revenues-of-a-year",
            "sum(/json/_/facts/Revenues/units/USD/_[year = %d]/val)".formatted(year),
            () ->
                total(all.all().flatMap(c -> c.inDollars("Revenues")).filter(f -> f.year == year))),
        topTen(
            "largest-by-assets",
            """
            for $c in /json/_ let $assets := sum($c/facts/Assets/units/USD/_/val)
            order by $assets descending return [$c/name, $assets]\
            """,
            () ->
                first(all.all(), comparing(c -> total(c.inDollars("Assets")), reverseOrder()))
                    .map(c -> row(c.name, total(c.inDollars("Assets"))))),
        table(
            "cash-by-country",
            """
            for $c in /json/_[facts/Cash] group by $country := $c/country
            return [$country, sum($c/facts/Cash/units/USD/_/val)]\
            """,
            () ->
                groups(
                        all.where(c -> c.facts.containsKey("Cash")),
                        Company::country,
                        reducing(ZERO, c -> total(c.inDollars("Cash")), BigDecimal::add))
                    .byKey()),
        table(
            "largest-by-form",
            "for $f in /json/_/facts/*/units/*/_ group by $form := $f/form return [$form, max($f/val)]",
            () ->
                groups(
                        all.all().flatMap(Company::figures),
                        Figure::form,
                        reducing(ZERO, Figure::val, BigDecimal::max))
                    .byKey()),
        scalar(
            "parts-over-the-whole",
            "count(//units/*/_[sum(parts/_) > val])",
            () ->
                all.all()
                    .flatMap(Company::figures)
                    .filter(
                        f -> f.parts.stream().reduce(ZERO, BigDecimal::add).compareTo(f.val) > 0)
                    .count()),
        topTen(
            "commonest-concepts",
            """
            for $f in /json/_/facts/* group by $name := name($f) order by count($f) descending
            return [$name, count($f)]\
            """,
            () -> counts(all.all().flatMap(c -> c.facts.keySet().stream())).ranked()));
  }
}
