package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.percentile;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.groups;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.summarizingLong;
import static java.util.stream.Collectors.toSet;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Posts gathered from many servers, after Mastodon's statuses. Each server writes its own zone. */
record Mastodon(long size) implements Dump<Mastodon.Status> {
  /** IDs are strings of digits, as in the real API. */
  record Status(
      String id,
      Time createdAt,
      @Nullable String inReplyToId,
      boolean sensitive,
      String spoilerText,
      String visibility,
      @Nullable String language,
      int repliesCount,
      int reblogsCount,
      int favouritesCount,
      Prose content,
      Account account,
      List<Media> mediaAttachments,
      List<Mention> mentions,
      List<Tag> tags,
      @Nullable Poll poll) {}

  record Account(
      String id, String acct, String displayName, boolean bot, int followersCount, Prose note) {}

  record Media(String type, String url, @Nullable Prose description, Meta meta) {}

  record Meta(int width, int height, BigDecimal aspect) {}

  record Mention(String acct) {}

  record Tag(String name) {}

  record Poll(boolean multiple, List<Choice> options) {}

  record Choice(Prose title, int votesCount) {}

  @Override
  public String name() {
    return "mastodon";
  }

  @Override
  public Status record(long index, Dice dice) {
    int person = dice.zipf(12_000_000) + dice.between(0, 50);
    Dice own = new Dice(9, person);
    Account account =
        new Account(
            id(person),
            acct(person),
            Words.name(person),
            own.percent(7),
            own.tail(120),
            own.prose(2 + own.tail(8)));
    boolean sensitive = dice.percent(6);
    return new Status(
        id(index),
        dice.time(2023, 2024).atHomeOf(server(person)),
        dice.maybe(35, id(dice.below(size / 600 + 1))),
        sensitive,
        sensitive ? Words.any(dice) : "",
        dice.percent(85) ? "public" : "unlisted",
        dice.maybe(95, own.pick("en", "ja", "de", "fr", "es", "zh", "pt", "nl", "it", "fi")),
        dice.tail(0.5),
        dice.tail(0.8),
        dice.tail(2),
        dice.prose(2 + Math.min(90, dice.tail(18))),
        account,
        dice.list(dice.percent(22) ? 1 + dice.zipf(4) : 0, () -> media(dice)),
        dice.list(dice.zipf(3), () -> new Mention(acct(dice.zipf(12_000_000)))),
        dice.list(dice.percent(30) ? 1 + dice.tail(1.5) : 0, () -> tag(dice)),
        dice.percent(1.5)
            ? new Poll(
                dice.percent(20),
                dice.list(dice.between(2, 4), () -> new Choice(dice.prose(2), dice.tail(12))))
            : null);
  }

  private static String id(long index) {
    return Long.toString(109_000_000_000_000_000L + Dice.id(index) * 65_537);
  }

  private static int server(int person) {
    return new Dice(10, person).zipf(18_000);
  }

  private static String acct(int person) {
    return Words.login(person) + "@" + Words.madeUp(server(person)) + ".example";
  }

  private static Tag tag(Dice dice) {
    int rank = dice.zipf(1_500_000);
    return new Tag(dice.percent(30) ? Words.name(rank) : Words.madeUp(rank));
  }

  private static Media media(Dice dice) {
    int width = 160 * dice.between(2, 12);
    int height = 120 * dice.between(2, 12);
    return new Media(
        dice.percent(85) ? "image" : dice.pick("video", "gifv", "audio"),
        "https://files.example/media/" + Long.toHexString(dice.below(Long.MAX_VALUE)),
        dice.maybe(45, dice.prose(3 + dice.tail(10))),
        new Meta(width, height, BigDecimal.valueOf(width * 1_000_000L / height, 6)));
  }

  @Override
  public String text(Status status) {
    return Json.SNAKE.write(status);
  }

  @Override
  public List<Question> questions(Document<Status> posts, Dice dice) {
    String acct = acct(dice.between(60, 400));
    String popular = acct(dice.between(20, 50));
    String topic = Words.topic(dice);
    String other = Words.topic(dice);
    int followers = dice.between(5, 20) * 100;
    Time from = dice.time(2023, 2023).midnight();
    Time until = from.plus(14L * Time.DAY);
    return List.of(
        topTen(
            "an-account",
            """
            for $s in /json/_[account/acct = '%s']
            order by xs:dateTime($s/created_at) descending return [$s/id, $s/created_at, $s/favourites_count]\
            """
                .formatted(acct),
            () ->
                posts
                    .where(s -> s.account.acct.equals(acct))
                    .sorted(comparingLong(s -> -s.createdAt.second()))
                    .map(s -> row(s.id, s.createdAt, s.favouritesCount))),
        topTen(
            "trending-tags",
            """
            for $t in /json/_[xs:dateTime(created_at) >= xs:dateTime('%s')]
                             [xs:dateTime(created_at) < xs:dateTime('%s')]/tags/_
            group by $tag := lower-case($t/name) order by count($t) descending return [$tag, count($t)]\
            """
                .formatted(from, until),
            () ->
                counts(
                        posts
                            .where(s -> s.createdAt.within(from, until))
                            .flatMap(s -> s.tags.stream())
                            .map(t -> t.name.toLowerCase(Locale.ROOT)))
                    .ranked()),
        topTen(
            "largest-servers",
            """
            for $a in /json/_/account[bot = false()] group by $server := substring-after($a/acct, '@')
            let $people := count(distinct-values($a/acct))
            order by $people descending return [$server, $people]\
            """,
            () ->
                counts(
                        posts
                            .where(s -> !s.account.bot)
                            .map(s -> s.account.acct)
                            .unordered()
                            .distinct()
                            .map(a -> a.split("@")[1]))
                    .ranked()),
        scalar(
            "images-without-text",
            "count(//media_attachments/_[type = 'image' and description = '' and meta/aspect > 1.5])",
            () ->
                posts
                    .all()
                    .flatMap(s -> s.mediaAttachments.stream())
                    .filter(m ->
                        m.type.equals("image")
                            && m.description == null
                            && m.meta.aspect.compareTo(new BigDecimal("1.5")) > 0)
                    .count()),
        table(
            "length-by-language",
            """
            for $s in /json/_[visibility = 'public'][language != ''] group by $l := $s/language
            order by $l return [$l, round(avg($s/string-length(content)), 2)]\
            """,
            () ->
                groups(
                        posts.where(s -> s.visibility.equals("public") && s.language != null),
                        s -> String.valueOf(s.language),
                        collectingAndThen(
                            summarizingLong(s -> s.content.toString().length()), Answers::mean))
                    .byKey()),
        scalar(
            "reach-of-large-accounts",
            "quantile(/json/_[account/followers_count > %s]/(reblogs_count + favourites_count), 0.99)"
                .formatted(followers),
            () ->
                percentile(
                    posts
                        .where(s -> s.account.followersCount > followers)
                        .mapToLong(s -> s.reblogsCount + (long) s.favouritesCount),
                    99)),
        scalar(
            "either-word",
            "count(/json/_[sensitive = false()][matches(content, '%s|%s', 'i')])"
                .formatted(topic, other),
            () ->
                posts
                    .where(s ->
                        !s.sensitive && (s.content.mentions(topic) || s.content.mentions(other)))
                    .count()),
        scalar(
            "replies-to-an-account",
            "count(/json/_[in_reply_to_id = /json/_[account/acct = '%s']/id])".formatted(popular),
            () -> {
              Set<String> ids =
                  posts.where(s -> s.account.acct.equals(popular)).map(Status::id).collect(toSet());
              return posts.where(s -> s.inReplyToId != null && ids.contains(s.inReplyToId)).count();
            }),
        scalar(
            "one-time-posters",
            "count(for $s in /json/_ group by $a := $s/account/id where count($s) = 1 return $a)",
            () ->
                counts(posts.all().map(s -> s.account.id))
                    .values()
                    .filter(n -> n.equals(1L))
                    .count()),
        scalar(
            "largest-poll",
            "max(/json/_/poll[multiple = false()]/sum(options/_/votes_count))",
            () ->
                posts
                    .all()
                    .flatMap(s -> Stream.ofNullable(s.poll))
                    .filter(p -> !p.multiple)
                    .mapToLong(p -> p.options.stream().mapToLong(Choice::votesCount).sum())
                    .max()));
  }
}
