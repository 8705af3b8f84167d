package io.spinecut.bench.analysts;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;
import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.unmatched;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Trees of virus genomes, one for each outbreak, after Nextstrain's Auspice files. */
record Phylogenies(long size) implements Dump<Tree<Phylogenies.Genome>> {
  /** The root names the outbreak that it was introduced from. */
  record Genome(
      String name,
      Attrs nodeAttrs,
      Branch branchAttrs,
      @JsonInclude(NON_NULL) @Nullable String introducedFrom,
      @JsonIgnore long source) {
    List<String> changes() {
      return branchAttrs.mutations.nuc;
    }

    boolean gains(String mutation) {
      return branchAttrs.mutations.spike.contains(mutation);
    }

    String country() {
      return nodeAttrs.country.value;
    }

    long second() {
      return nodeAttrs.collected.second();
    }
  }

  record Attrs(
      String lineage,
      Inferred country,
      Time collected,
      String lab,
      int coverage,
      @Nullable Integer hostAge) {}

  record Inferred(String value, BigDecimal confidence) {}

  record Branch(Mutations mutations) {}

  record Mutations(List<String> nuc, List<String> spike) {}

  @Override
  public String name() {
    return "phylogenies";
  }

  @Override
  public Tree<Genome> record(long index, Dice dice) {
    long source = dice.below(1 + size / 8_000);
    Attrs attrs =
        attrs(
            lineage(dice.zipf(4_000)),
            Words.country(dice.below(1_000)),
            dice.time(2020, 2024),
            dice);
    Genome root = new Genome(accession(index), attrs, branch(dice), accession(source), source);
    return Tree.grow(
        index,
        size,
        dice,
        root,
        parent ->
            new Genome(
                "EPI_" + ((1L << 36) + dice.below(1L << 44)),
                attrs(
                    dice.percent(4) ? lineage(dice.zipf(4_000)) : parent.nodeAttrs.lineage,
                    dice.percent(12) ? Words.country(dice.below(1_000)) : parent.country(),
                    parent.nodeAttrs.collected.plus(dice.tail(300)),
                    dice),
                branch(dice),
                null,
                0));
  }

  private static Attrs attrs(String lineage, String country, Time time, Dice dice) {
    int lab = dice.zipf(1_500_000);
    return new Attrs(
        lineage,
        new Inferred(country, BigDecimal.valueOf(dice.between(400, 1_000), 3)),
        time.atHomeOf(lab),
        Words.name(lab) + " Laboratory",
        10 + dice.tail(400),
        dice.maybe(55, dice.between(0, 95)));
  }

  private static Branch branch(Dice dice) {
    return new Branch(
        new Mutations(
            dice.list(
                dice.tail(1.5),
                () -> dice.pick("C", "G") + (1 + dice.key(29_903)) + dice.pick("T", "A")),
            dice.list(dice.tail(0.4), () -> spike(dice.zipf(20_000)))));
  }

  private static String spike(int rank) {
    return ""
        + "DNELKPTS".charAt(rank % 8)
        + (1 + Dice.hash(rank) % 1_273)
        + "GYRQHAVIF".charAt(rank % 9);
  }

  private static String lineage(int rank) {
    return "B." + (1 + rank % 7) + "." + (1 + rank / 7);
  }

  private static String accession(long index) {
    return "EPI_" + Dice.id(index);
  }

  @Override
  public String text(Tree<Genome> outbreak) {
    return Json.SNAKE.write(outbreak, "children");
  }

  private static Stream<Genome> genomes(Document<Tree<Genome>> outbreaks) {
    return outbreaks.all().flatMap(Tree::all);
  }

  @Override
  public List<Question> questions(Document<Tree<Genome>> outbreaks, Dice dice) {
    Tree<Genome> wanted = outbreaks.any(dice);
    String lineage = lineage(dice.zipf(30));
    String mutation = spike(dice.zipf(30));
    String country = Words.country(dice.below(1_000));
    Time from = dice.time(2022, 2024).midnight();
    return List.of(
        table(
            "lineage-a-month",
            """
            for $a in //node_attrs[lineage = '%s']
            group by $m := substring($a/collected, 1, 7) order by $m return [$m, count($a)]\
            """
                .formatted(lineage),
            () ->
                counts(
                        genomes(outbreaks)
                            .filter(g -> g.nodeAttrs.lineage.equals(lineage))
                            .map(g -> g.nodeAttrs.collected.date().substring(0, 7)))
                    .byKey()),
        table(
            "look-up",
            """
            for $g in //_[name = '%s']
            return [$g/node_attrs/lineage, $g/node_attrs/country/value, count($g//children/_)]\
            """
                .formatted(wanted.root().name),
            () ->
                Stream.of(
                    row(
                        wanted.root().nodeAttrs.lineage,
                        wanted.root().country(),
                        wanted.descendants().count()))),
        table(
            "heirs-of-a-mutation",
            """
            for $g in //_[branch_attrs/mutations/spike/_ = '%s']//children/_
            group by $c := $g/node_attrs/country/value order by count($g) descending return [$c, count($g)]\
            """
                .formatted(mutation),
            () ->
                counts(
                        outbreaks
                            .all()
                            .flatMap(t -> t.under(g -> g.gains(mutation)))
                            .map(Genome::country))
                    .ranked()),
        topTen(
            "recent-lineages",
            """
            for $a in //node_attrs[country/value = '%s'][xs:dateTime(collected) >= xs:dateTime('%s')]
            group by $l := $a/lineage order by count($a) descending return [$l, count($a)]\
            """
                .formatted(country, from),
            () ->
                counts(
                        genomes(outbreaks)
                            .filter(g -> g.country().equals(country) && g.second() >= from.second())
                            .map(g -> g.nodeAttrs.lineage))
                    .ranked()),
        table(
            "exports-of-a-country",
            """
            for $g in //_[node_attrs/country/value = '%1$s']/children/_[node_attrs/country/value != '%1$s']
            group by $to := $g/node_attrs/country/value order by count($g) descending return [$to, count($g)]\
            """
                .formatted(country),
            () ->
                counts(
                        outbreaks
                            .all()
                            .flatMap(t ->
                                t.children((parent, g) ->
                                    parent.country().equals(country)
                                        && !g.country().equals(country)))
                            .map(Genome::country))
                    .ranked()),
        topTen(
            "recurrent-mutations",
            """
            for $m in //mutations/nuc/_ group by $change := string($m)
            order by count($m) descending return [$change, count($m)]\
            """,
            () -> counts(genomes(outbreaks).flatMap(g -> g.changes().stream())).ranked()),
        scalar(
            "greatest-divergence",
            "max(//_[name][not(children/_)]/count(ancestor-or-self::_/branch_attrs/mutations/nuc/_))",
            () ->
                outbreaks
                    .all()
                    .flatMapToLong(t -> Arrays.stream(t.pathSums(g -> g.changes().size())))
                    .max()),
        topTen(
            "largest-clades-of-a-mutation",
            """
            for $g in //_[branch_attrs/mutations/spike/_ = '%s'] let $n := count($g//children/_)
            order by $n descending return [$g/name, $g/node_attrs/lineage, $n]\
            """
                .formatted(mutation),
            () ->
                first(
                        outbreaks
                            .all()
                            .flatMap(t -> t.with(t.subtreeSums(g -> 1)))
                            .filter(clade -> clade.getKey().gains(mutation)),
                        comparingLong(clade -> -clade.getValue()))
                    .map(clade ->
                        row(
                            clade.getKey().name,
                            clade.getKey().nodeAttrs.lineage,
                            clade.getValue() - 1))),
        table(
            "join-sources-of-outbreaks",
            """
            for $o in /json/_[node_attrs/country/value = '%s'], $s in /json/_
            where $s/name = $o/introduced_from group by $c := $s/node_attrs/country/value
            order by count($o) descending return [$c, count($o)]\
            """
                .formatted(country),
            () ->
                counts(
                        outbreaks
                            .where(t -> t.root().country().equals(country))
                            .flatMap(t -> outbreaks.at(t.root().source))
                            .map(t -> t.root().country()))
                    .ranked()),
        topTen(
            "join-labs-that-never-saw-a-lineage",
            """
            let $saw := //node_attrs[lineage = '%s']/lab
            for $a in //node_attrs[country/value = '%s'][not(lab = $saw)]
            group by $lab := $a/lab order by count($a) descending return [$lab, count($a)]\
            """
                .formatted(lineage, country),
            () ->
                unmatched(
                        genomes(outbreaks),
                        g -> g.nodeAttrs.lab,
                        g -> g.country().equals(country),
                        g -> g.nodeAttrs.lineage.equals(lineage))
                    .ranked()));
  }
}
