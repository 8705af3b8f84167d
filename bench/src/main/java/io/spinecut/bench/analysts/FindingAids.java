package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.distinctCounts;
import static io.spinecut.bench.analysts.Groups.matched;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Catalogues of archives, whose components nest to any depth, after Encoded Archival Description.
 */
record FindingAids(long size) implements Dump<FindingAids.Aid> {

  /** A related aid is known by its index. */
  record Aid(
      long index, String repository, long creator, List<Long> related, Tree<Component> tree) {}

  record Component(
      long key,
      String level,
      Prose title,
      @Nullable Integer year,
      int pages,
      @Nullable String restriction,
      @Nullable Prose scope,
      List<Long> people,
      List<String> subjects,
      boolean digitized) {

    String id() {
      return "ref_" + Words.hex(key, 16);
    }
  }

  private record Mention(long person, boolean asCreator) {}

  @Override
  public String name() {
    return "finding-aids";
  }

  @Override
  public String root() {
    return "archives";
  }

  @Override
  public Aid record(long index, Dice dice) {
    long creator = dice.below(people());
    Component top = component("collection", dice.between(1750, 1990), dice);
    return new Aid(
        index,
        repository(index),
        creator,
        dice.list(dice.zipf(4), () -> dice.key(index + 1)).stream().distinct().toList(),
        Tree.grow(index, size, dice, top, parent -> child(parent, dice)));
  }

  private static String repository(long index) {
    int rank = new Dice(104, index).zipf(900);
    return Words.country(rank) + "-" + Words.name(rank);
  }

  private long people() {
    return 100 + size / 3_000;
  }

  private Component child(Component parent, Dice dice) {
    return component(
        parent.level.equals("collection") ? "series" : dice.pick("file", "item", "subseries"),
        parent.year == null
            ? dice.between(1750, 2020)
            : Math.clamp(parent.year + dice.between(-2, 12), 1750, 2020),
        dice);
  }

  private Component component(String level, int year, Dice dice) {
    return new Component(
        dice.below(Long.MAX_VALUE),
        level,
        dice.prose(2 + dice.tail(4)),
        dice.maybe(85, year),
        1 + dice.tail(30),
        dice.maybe(4, dice.pick("privacy", "donor", "fragile", "copyright")),
        dice.maybe(30, dice.prose(8 + dice.tail(25))),
        dice.list(dice.zipf(4), () -> dice.key(people())),
        dice.list(dice.zipf(3), () -> Words.name(dice.zipf(80_000))),
        dice.percent(12));
  }

  private static String id(long index) {
    return "ead-" + Dice.id(index);
  }

  private static String authority(long person) {
    return "n" + Dice.id(person);
  }

  @Override
  public String text(Aid aid) {
    Xml xml = new Xml().open("ead").open("eadheader");
    xml.leaf("eadid", id(aid.index)).leaf("repository", aid.repository).close();
    person(xml.open("origination"), aid.creator).close();
    if (!aid.related.isEmpty()) {
      xml.open("relatedmaterial");
      aid.related.forEach(other -> xml.empty("archref", "href", id(other)));
      xml.close();
    }
    aid.tree.walk(c -> open(xml, c), xml::close);
    return xml.close().toString();
  }

  private static Xml person(Xml xml, long person) {
    return xml.leaf(
        "persname",
        Words.name(person) + ", " + Words.name(person % 900),
        "authfilenumber",
        authority(person));
  }

  private static void open(Xml xml, Component c) {
    xml.open("c", "id", c.id(), "level", c.level).open("did");
    xml.leaf("unittitle", c.title)
        .leaf("unitdate", c.year)
        .leaf("extent", c.pages, "unit", "pages");
    if (c.digitized) {
      xml.empty("dao", "href", "https://archives.example/objects/" + c.id());
    }
    xml.close();
    if (c.restriction != null) {
      xml.empty("accessrestrict", "type", c.restriction);
    }
    if (c.scope != null) {
      xml.open("scopecontent").leaf("p", c.scope).close();
    }
    if (!c.people.isEmpty() || !c.subjects.isEmpty()) {
      xml.open("controlaccess");
      c.people.forEach(person -> person(xml, person));
      c.subjects.forEach(subject -> xml.leaf("subject", subject));
      xml.close();
    }
  }

  private static Stream<Component> components(Document<Aid> aids) {
    return aids.all().flatMap(aid -> aid.tree.all());
  }

  private static Stream<Map.Entry<Component, Long>> seriesTotals(
      Document<Aid> aids, ToLongFunction<Component> weight) {
    return aids.all()
        .flatMap(aid -> aid.tree.with(aid.tree.subtreeSums(weight)))
        .filter(total -> total.getKey().level.equals("series"));
  }

  private static Stream<Mention> mentions(Aid aid) {
    return Stream.concat(
        Stream.of(new Mention(aid.creator, true)),
        aid.tree
            .all()
            .filter(Component::digitized)
            .flatMap(c -> c.people.stream())
            .map(person -> new Mention(person, false)));
  }

  @Override
  public List<Question> questions(Document<Aid> aids, Dice dice) {
    Aid holder = aids.any(dice);
    int place = (int) dice.below(holder.tree.nodes().size());
    Component wanted = holder.tree.nodes().get(place);
    String topic = Words.topic(dice);
    int from = dice.between(178, 192) * 10;
    return List.of(
        table(
            "look-up",
            """
            for $c in //c[@id = '%s']
            return [$c/ancestor::ead/eadheader/eadid, $c/@level, count($c/ancestor::c), count($c//c)]\
            """
                .formatted(wanted.id()),
            () ->
                Stream.of(
                    row(
                        id(holder.index),
                        wanted.level,
                        holder.tree.pathSums(c -> 1)[place] - 1,
                        holder.tree.subtreeSums(c -> 1)[place] - 1))),
        table(
            "files-by-decade",
            """
            for $c in //c[@level = ('file', 'item')][did/unitdate]
            group by $decade := $c/did/unitdate idiv 10 * 10 order by $decade
            return [$decade, count($c)]\
            """,
            () ->
                counts(
                        components(aids)
                            .filter(c -> c.level.equals("file") || c.level.equals("item"))
                            .flatMap(c -> Stream.ofNullable(c.year))
                            .map(year -> year / 10 * 10))
                    .byKey()),
        topTen(
            "people-of-a-period",
            """
            for $p in //c[did/unitdate >= %s and did/unitdate < %s]/controlaccess/persname
            group by $person := $p/@authfilenumber order by count($p) descending, $person
            return [$person, count($p)]\
            """
                .formatted(from, from + 50),
            () ->
                counts(
                        components(aids)
                            .filter(c -> c.year != null && c.year >= from && c.year < from + 50)
                            .flatMap(c -> c.people.stream())
                            .map(FindingAids::authority))
                    .ranked()),
        topTen(
            "subjects-by-repository",
            """
            for $e in /archives/ead group by $repository := $e/eadheader/repository
            let $subjects := count(distinct-values($e//subject))
            where $subjects > 0 order by $subjects descending, $repository
            return [$repository, $subjects]\
            """,
            () ->
                distinctCounts(
                        aids.all()
                            .flatMap(aid ->
                                aid.tree
                                    .all()
                                    .flatMap(c -> c.subjects.stream())
                                    .map(s -> Map.entry(aid.repository, s))),
                        use -> use.getKey(),
                        use -> use.getValue())
                    .ranked()),
        topTen(
            "online-under-a-restriction",
            """
            for $c in //c[did/dao][ancestor::c/accessrestrict/@type = 'privacy']
            group by $repository := $c/ancestor::ead/eadheader/repository
            order by count($c) descending, $repository return [$repository, count($c)]\
            """,
            () ->
                counts(
                        aids.all()
                            .flatMap(aid ->
                                aid.tree
                                    .under(c -> "privacy".equals(c.restriction))
                                    .filter(Component::digitized)
                                    .map(c -> aid.repository)))
                    .ranked()),
        topTen(
            "largest-series",
            """
            for $s in //c[@level = 'series'] let $pages := sum($s//extent)
            order by $pages descending, $s/@id return [$s/@id, $pages]\
            """,
            () ->
                first(
                        seriesTotals(aids, Component::pages),
                        Comparator.comparingLong((Map.Entry<Component, Long> s) -> -s.getValue())
                            .thenComparing(s -> s.getKey().id()))
                    .map(s -> row(s.getKey().id(), s.getValue()))),
        scalar(
            "series-on-a-topic",
            """
            count(//c[@level = 'series'][(.//unittitle | .//scopecontent/p)[contains(lower-case(.), '%s')]])\
            """
                .formatted(topic),
            () ->
                seriesTotals(
                        aids,
                        c ->
                            c.title.mentions(topic) || (c.scope != null && c.scope.mentions(topic))
                                ? 1
                                : 0)
                    .filter(hits -> hits.getValue() > 0)
                    .count()),
        scalar(
            "dated-before-their-parent",
            "count(//c[number(did/unitdate) < number(parent::c/did/unitdate)])",
            () ->
                aids.all()
                    .flatMap(aid ->
                        aid.tree.children((parent, c) ->
                            parent.year != null && c.year != null && c.year < parent.year))
                    .count()),
        topTen(
            "join-cited-from-elsewhere",
            """
            for $from in /archives/ead, $ref in $from/relatedmaterial/archref, $to in /archives/ead
            where $to/eadheader/eadid = $ref/@href
              and $to/eadheader/repository != $from/eadheader/repository
            group by $repository := $to/eadheader/repository
            order by count($ref) descending, $repository return [$repository, count($ref)]\
            """,
            () ->
                counts(
                        aids.all()
                            .flatMap(aid ->
                                aid.related.stream()
                                    .map(FindingAids::repository)
                                    .filter(other -> !other.equals(aid.repository))))
                    .ranked()),
        scalar(
            "join-creators-named-online",
            """
            count(/archives/ead[origination/persname/@authfilenumber
                                = //c[did/dao]/controlaccess/persname/@authfilenumber])\
            """,
            () ->
                matched(
                        aids.all().flatMap(FindingAids::mentions),
                        Mention::person,
                        Mention::asCreator,
                        m -> !m.asCreator)
                    .numbers()
                    .sum()));
  }
}
