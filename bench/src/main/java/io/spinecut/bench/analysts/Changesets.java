package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.distinct;
import static io.spinecut.bench.analysts.Answers.median;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.groups;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.stream.Collectors.summingLong;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Edits to a map, after the changeset dump of OpenStreetMap. */
record Changesets(long size) implements Dump<Changesets.Changeset> {
  private static final int DEGREE = 10_000_000;

  record Changeset(
      long id,
      Time created,
      int seconds,
      int user,
      @Nullable Box box,
      int changes,
      String editor,
      @Nullable Prose comment,
      @Nullable String source,
      @Nullable String hashtags,
      List<Remark> discussion) {}

  /** In ten-millionths of a degree. */
  record Box(long south, long west, long north, long east) {}

  record Remark(int user, Time date, Prose text) {}

  @Override
  public String name() {
    return "changesets";
  }

  @Override
  public String root() {
    return "osm";
  }

  @Override
  public Changeset record(long index, Dice dice) {
    int user = dice.zipf(9_000_000) + dice.between(0, 100);
    Dice own = new Dice(11, user);
    Box home = town(dice.percent(80) ? own.zipf(50_000) : dice.zipf(50_000));
    long south = home.south + dice.below(DEGREE);
    long west = home.west + dice.below(DEGREE);
    Time created = dice.time(2012, 2025);
    return new Changeset(
        Dice.id(index),
        created,
        dice.percent(10) ? 3600 : 1 + dice.tail(2),
        user,
        dice.maybe(97, new Box(south, west, south + dice.tail(30_000), west + dice.tail(40_000))),
        Math.min(10_000, dice.tail(14)),
        own.pick("iD", "JOSM", "StreetComplete", "Potlatch", "Vespucci", "Rapid", "OsmAnd")
            + " "
            + dice.between(1, 3)
            + "."
            + dice.zipf(30),
        dice.maybe(90, dice.prose(1 + dice.tail(4))),
        dice.maybe(45, dice.pick("survey", "aerial imagery", "local knowledge", "gps", "import")),
        dice.maybe(
            15,
            String.join(
                ";", dice.list(dice.between(1, 3), () -> "#" + Words.madeUp(dice.zipf(40_000))))),
        dice.list(
            dice.percent(2) ? 1 + dice.tail(1) : 0,
            () ->
                new Remark(
                    dice.percent(30) ? user : dice.zipf(100_000),
                    created.plus(dice.tail(90_000)),
                    dice.prose(4 + dice.tail(20)))));
  }

  private static Box town(int rank) {
    Dice dice = new Dice(12, rank);
    long south = (long) dice.between(-45, 65) * DEGREE;
    long west = (long) dice.between(-125, 150) * DEGREE;
    return new Box(south, west, south + DEGREE, west + DEGREE);
  }

  private static String degrees(long angle) {
    return BigDecimal.valueOf(angle, 7).toPlainString();
  }

  private static long uid(int user) {
    return Dice.id(user) % 1_000_000_000;
  }

  @Override
  public String text(Changeset c) {
    Box box = c.box;
    Xml xml =
        new Xml()
            .open(
                "changeset",
                "id",
                c.id,
                "created_at",
                c.created,
                "closed_at",
                c.created.plus(c.seconds),
                "open",
                false,
                "user",
                Words.login(c.user),
                "uid",
                uid(c.user),
                "min_lat",
                box == null ? null : degrees(box.south),
                "min_lon",
                box == null ? null : degrees(box.west),
                "max_lat",
                box == null ? null : degrees(box.north),
                "max_lon",
                box == null ? null : degrees(box.east),
                "num_changes",
                c.changes,
                "comments_count",
                c.discussion.size());
    tag(xml, "comment", c.comment);
    tag(xml, "created_by", c.editor);
    tag(xml, "hashtags", c.hashtags);
    tag(xml, "source", c.source);
    if (!c.discussion.isEmpty()) {
      xml.open("discussion");
      for (Remark remark : c.discussion) {
        xml.open(
            "comment",
            "uid",
            uid(remark.user),
            "user",
            Words.login(remark.user),
            "date",
            remark.date);
        xml.leaf("text", remark.text).close();
      }
      xml.close();
    }
    return xml.close().toString();
  }

  private static void tag(Xml xml, String key, @Nullable Object value) {
    if (value != null) {
      xml.empty("tag", "k", key, "v", value);
    }
  }

  private static boolean inside(@Nullable Box box, Box area) {
    return box != null
        && box.south >= area.south
        && box.north <= area.north
        && box.west >= area.west
        && box.east <= area.east;
  }

  @Override
  public List<Question> questions(Document<Changeset> edits, Dice dice) {
    Changeset wanted = edits.any(dice);
    Box town = town(dice.between(0, 9));
    String topic = Words.topic(dice);
    int year = dice.between(2014, 2024);
    int many = dice.between(2, 9) * 100;
    return List.of(
        table(
            "look-up",
            "for $t in /osm/changeset[@id = '%s']/tag[@k = 'created_by'] return [$t/../@user, $t/@v]"
                .formatted(wanted.id),
            () -> Stream.of(row(Words.login(wanted.user), wanted.editor))),
        topTen(
            "mappers-of-an-area",
            """
            for $c in /osm/changeset[@min_lat >= %s and @max_lat <= %s and @min_lon >= %s and @max_lon <= %s]
            group by $user := $c/@user order by sum($c/@num_changes) descending
            return [$user, sum($c/@num_changes)]\
            """
                .formatted(
                    town.south / DEGREE,
                    town.north / DEGREE,
                    town.west / DEGREE,
                    town.east / DEGREE),
            () ->
                groups(
                        edits.where(c -> inside(c.box, town)),
                        c -> Words.login(c.user),
                        summingLong(Changeset::changes))
                    .ranked()),
        table(
            "editors-by-year",
            """
            for $c in //changeset
            group by $year := substring($c/@created_at, 1, 4),
                     $editor := substring-before($c/tag[@k = 'created_by']/@v, ' ')
            order by $year, $editor return [$year, $editor, count($c)]\
            """,
            () ->
                counts(
                        edits
                            .all()
                            .map(c -> row(c.created.written().getYear(), c.editor.split(" ")[0])))
                    .byKey()),
        scalar(
            "mappers-of-a-year",
            "count(distinct-values(/osm/changeset[starts-with(@created_at, '%s')]/@uid))"
                .formatted(year),
            () ->
                distinct(
                    edits.where(c -> c.created.written().getYear() == year).map(c -> uid(c.user)))),
        table(
            "newcomers-a-year",
            """
            for $first in (for $c in /osm/changeset group by $uid := $c/@uid
                           return min($c/year-from-dateTime(xs:dateTime(@created_at))))
            group by $year := $first order by $year return [$year, count($first)]\
            """,
            () ->
                counts(
                        Tally.of(
                                edits.all(),
                                c -> uid(c.user),
                                c -> c.created.written().getYear(),
                                Math::min)
                            .map(first -> first.getValue()))
                    .byKey()),
        topTen(
            "hashtags",
            """
            for $h in //tag[@k = 'hashtags']/tokenize(@v, ';')
            group by $tag := $h order by count($h) descending return [$tag, count($h)]\
            """,
            () ->
                counts(
                        edits
                            .all()
                            .flatMap(c -> Stream.ofNullable(c.hashtags))
                            .flatMap(tags -> Arrays.stream(tags.split(";"))))
                    .ranked()),
        scalar(
            "large-without-a-source",
            "count(/osm/changeset[@num_changes > %s][not(tag/@k = 'source')])".formatted(many),
            () -> edits.where(c -> c.changes > many && c.source == null).count()),
        scalar(
            "comment-search",
            "sum(/osm/changeset[tag[@k = 'comment'][contains(lower-case(@v), '%s')]]/@num_changes)"
                .formatted(topic),
            () ->
                edits
                    .where(c -> c.comment != null && c.comment.mentions(topic))
                    .mapToLong(Changeset::changes)
                    .sum()),
        scalar(
            "median-height",
            "median(/osm/changeset[tag[@k = 'source' and @v = 'survey']]/((@max_lat - @min_lat) * 10000000))",
            () ->
                median(
                    edits
                        .where(c -> "survey".equals(c.source))
                        .flatMap(c -> Stream.ofNullable(c.box))
                        .mapToLong(b -> b.north - b.south))),
        scalar(
            "unanswered-discussions",
            "count(//changeset[discussion][not(discussion/comment/@uid = @uid)])",
            () ->
                edits
                    .where(c ->
                        !c.discussion.isEmpty()
                            && c.discussion.stream().noneMatch(r -> uid(r.user) == uid(c.user)))
                    .count()));
  }
}
