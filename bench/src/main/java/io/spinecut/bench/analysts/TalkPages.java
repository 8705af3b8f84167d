package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.distinct;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.sums;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Discussions with replies nested in them, after the WikiConv corpus of Wikipedia's talk pages. */
record TalkPages(long size) implements Dump<TalkPages.Section> {
  record Comment(String user, Time time, int toxicity, Prose text) {}

  record Section(long id, String page, long continues, Tree<Comment> comments) {}

  @Override
  public String name() {
    return "talk-pages";
  }

  @Override
  public String root() {
    return "talk";
  }

  @Override
  public Section record(long index, Dice dice) {
    return new Section(
        Dice.id(index),
        dice.pick("Talk:", "User talk:", "Project talk:") + Words.name(dice.zipf(20_000_000)),
        dice.percent(25) ? dice.below(1 + size / 15_000) : -1,
        Tree.grow(
            index,
            size,
            dice,
            comment(dice.time(2005, 2020), dice),
            parent -> comment(parent.time.plus(30 + dice.tail(300)), dice)));
  }

  private static Comment comment(Time time, Dice dice) {
    long user = dice.zipf(40_000_000) + dice.below(40);
    return new Comment(
        Words.login(user),
        time.atHomeOf(user),
        Math.min(100, dice.tail(8)),
        dice.prose(3 + dice.tail(14)));
  }

  @Override
  public String text(Section s) {
    Xml xml =
        new Xml()
            .open(
                "section",
                "id",
                s.id,
                "page",
                s.page,
                "continues",
                s.continues < 0 ? null : Dice.id(s.continues));
    s.comments.walk(
        c ->
            xml.open("comment", "timestamp", c.time)
                .open("contributor")
                .leaf("username", c.user)
                .close()
                .empty("scores", "toxicity", BigDecimal.valueOf(c.toxicity, 2))
                .leaf("text", c.text),
        xml::close);
    return xml.close().toString();
  }

  private static Stream<Comment> comments(Document<Section> sections) {
    return sections.all().flatMap(s -> s.comments.all());
  }

  @Override
  public List<Question> questions(Document<Section> all, Dice dice) {
    Section wanted = all.any(dice);
    String user = Words.login(dice.between(20, 120));
    String topic = Words.topic(dice);
    return List.of(
        scalar(
            "people-on-a-page",
            "count(distinct-values(/talk/section[@page = '%s']//username))".formatted(wanted.page),
            () ->
                distinct(
                    all.where(s -> s.page.equals(wanted.page))
                        .flatMap(s -> s.comments.all())
                        .map(Comment::user))),
        topTen(
            "toxic-users",
            """
            for $c in //comment[scores/@toxicity > 0.8] group by $u := $c/contributor/username
            order by count($c) descending return [$u, count($c)]\
            """,
            () -> counts(comments(all).filter(c -> c.toxicity > 80).map(Comment::user)).ranked()),
        table(
            "a-user-by-hour",
            """
            for $c in //comment[contributor/username = '%s']
            group by $h := hours-from-dateTime(xs:dateTime($c/@timestamp)) return [$h, count($c)]\
            """
                .formatted(user),
            () ->
                counts(
                        comments(all)
                            .filter(c -> c.user.equals(user))
                            .map(c -> c.time.written().getHour()))
                    .byKey()),
        scalar(
            "abuse-below-a-user",
            """
            count(//comment[scores/@toxicity > 0.5
            and ancestor::comment/contributor/username = '%s'])\
            """
                .formatted(user),
            () ->
                all.all()
                    .flatMap(s -> s.comments.under(c -> c.user.equals(user)))
                    .filter(c -> c.toxicity > 50)
                    .count()),
        topTen(
            "busiest-pages",
            """
            for $s in /talk/section group by $p := $s/@page let $n := count($s//comment)
            order by $n descending return [$p, $n]\
            """,
            () -> sums(all.all(), Section::page, s -> s.comments.nodes().size()).ranked()),
        scalar(
            "escalations",
            "count(//comment[scores/@toxicity > parent::comment/scores/@toxicity + 0.3])",
            () ->
                all.all()
                    .flatMap(s ->
                        s.comments.children(
                            (parent, reply) -> reply.toxicity > parent.toxicity + 30))
                    .count()),
        scalar(
            "sections-on-a-topic",
            "count(/talk/section[.//text[contains(lower-case(.), '%s')]])".formatted(topic),
            () -> all.where(s -> s.comments.all().anyMatch(c -> c.text.mentions(topic))).count()),
        scalar(
            "comments-that-start-quarrels",
            "count(//comment[count(.//comment[scores/@toxicity > 0.5]) >= 3])",
            () -> all.all().mapToLong(s -> quarrels(s.comments)).sum()),
        scalar(
            "join-moved-to-another-page",
            """
            count(for $s in /talk/section, $old in /talk/section where $s/@continues = $old/@id
            and $s/@page != $old/@page return $s)\
            """,
            () ->
                all.where(s ->
                        s.continues >= 0
                            && all.at(s.continues).anyMatch(old -> !old.page.equals(s.page)))
                    .count()),
        scalar(
            "join-longest-continued",
            """
            max(for $s in /talk/section[@continues] let $old := /talk/section[@id = $s/@continues]
            return count($s//comment) + count($old//comment))\
            """,
            () ->
                all.where(s -> s.continues >= 0)
                    .mapToLong(s ->
                        s.comments.nodes().size()
                            + all.at(s.continues)
                                .mapToLong(old -> old.comments.nodes().size())
                                .sum())
                    .max()));
  }

  private static long quarrels(Tree<Comment> tree) {
    long[] toxic = tree.subtreeSums(c -> c.toxicity > 50 ? 1 : 0);
    return IntStream.range(0, toxic.length)
        .filter(i -> toxic[i] - (tree.nodes().get(i).toxicity > 50 ? 1 : 0) >= 3)
        .count();
  }
}
