package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.distinctCounts;
import static io.spinecut.bench.analysts.Groups.sums;
import static io.spinecut.bench.analysts.Groups.unmatched;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Repositories with each commit inside its first parent, after Software Heritage's graph. */
record Commits(long size) implements Dump<Commits.Repository> {
  private static final String[] EXTENSIONS = {
    "js", "py", "java", "md", "c", "go", "json", "rs", "yml"
  };

  record Repository(
      long index, String language, int stars, @Nullable Long upstream, Tree<Commit> history) {}

  record Commit(
      long id,
      long author,
      Time date,
      boolean reverts,
      Prose summary,
      List<Change> changes,
      @Nullable String tag) {
    String email() {
      return Words.login(author) + "@" + domain();
    }

    String domain() {
      return Words.madeUp(new Dice(6, author).zipf(200_000)) + ".example";
    }

    long growth() {
      return changes.stream().mapToLong(change -> change.added - change.deleted).sum();
    }

    int year() {
      return date.written().getYear();
    }
  }

  record Change(int file, String extension, int added, int deleted) {
    String path() {
      return "src/" + Words.madeUp(file % 300) + "/" + Words.madeUp(file) + "." + extension;
    }
  }

  @Override
  public String name() {
    return "commits";
  }

  @Override
  public String root() {
    return "archive";
  }

  @Override
  public Repository record(long index, Dice dice) {
    Commit initial = commit(dice.key(30_000_000), dice.time(2010, 2023), dice);
    return new Repository(
        index,
        dice.pick("JavaScript", "Python", "Java", "C", "Go", "Rust", "PHP", "Ruby"),
        dice.tail(3) * dice.tail(4),
        dice.maybe(35, dice.below(1 + size / 12_000)),
        Tree.grow(
            index,
            size,
            dice,
            initial,
            parent ->
                commit(
                    dice.percent(55) ? parent.author : dice.key(30_000_000),
                    parent.date.plus(dice.tail(600)),
                    dice)));
  }

  private static Commit commit(long author, Time time, Dice dice) {
    return new Commit(
        dice.below(Long.MAX_VALUE),
        author,
        time.atHomeOf(author),
        dice.percent(2),
        dice.prose(2 + dice.tail(6)),
        dice.list(
            1 + dice.tail(1),
            () ->
                new Change(
                    dice.zipf(3_000_000), dice.pick(EXTENSIONS), dice.tail(12), dice.tail(4))),
        dice.percent(3) ? "v" + dice.zipf(12) + "." + dice.zipf(40) : null);
  }

  private static String url(long index) {
    return "https://git.example/"
        + Words.login(new Dice(7, index).zipf(5_000_000))
        + "/"
        + Long.toString(Dice.id(index), 36);
  }

  @Override
  public String text(Repository repository) {
    Xml xml =
        new Xml()
            .open(
                "origin",
                "url",
                url(repository.index),
                "language",
                repository.language,
                "stars",
                repository.stars,
                "fork-of",
                repository.upstream == null ? null : url(repository.upstream));
    repository.history.walk(
        commit -> {
          xml.open("commit", "id", Words.hex(commit.id, 40), "tag", commit.tag);
          xml.leaf(
              "author", Words.name(commit.author), "email", commit.email(), "date", commit.date);
          xml.leaf("message", (commit.reverts ? "Revert: " : "") + commit.summary).open("diff");
          commit.changes.forEach(
              c -> xml.empty("file", "path", c.path(), "added", c.added, "deleted", c.deleted));
          xml.close();
        },
        xml::close);
    return xml.close().toString();
  }

  private static Stream<Commit> commits(Stream<Repository> repositories) {
    return repositories.flatMap(r -> r.history.all());
  }

  @Override
  public List<Question> questions(Document<Repository> archive, Dice dice) {
    Repository wanted = archive.any(dice);
    Commit commit = wanted.history.nodes().getLast();
    String language = archive.any(dice).language;
    int year = archive.any(dice).history.root().year();
    return List.of(
        table(
            "look-up",
            """
            for $c in //commit[@id = '%s']
            return [$c/ancestor::origin/@url, $c/author/@email, count($c/ancestor::commit)]\
            """
                .formatted(Words.hex(commit.id, 40)),
            () ->
                Stream.of(
                    row(
                        url(wanted.index),
                        commit.email(),
                        wanted.history.pathSums(c -> 1)[wanted.history.nodes().size() - 1] - 1))),
        topTen(
            "authors-of-a-repository",
            """
            for $c in /archive/origin[@url = '%s']//commit group by $a := $c/author/@email
            order by count($c) descending return [$a, count($c)]\
            """
                .formatted(url(wanted.index)),
            () -> counts(wanted.history.all().map(Commit::email)).ranked()),
        table(
            "authors-a-year",
            """
            for $a in /archive/origin[@language = '%s']//author group by $y := year-from-dateTime($a/@date)
            order by $y return [$y, count(distinct-values($a/@email))]\
            """
                .formatted(language),
            () ->
                distinctCounts(
                        commits(archive.where(r -> r.language.equals(language))),
                        Commit::year,
                        Commit::email)
                    .byKey()),
        topTen(
            "lines-by-employer",
            """
            for $c in //commit[starts-with(author/@date, '%s')]
            group by $domain := substring-after($c/author/@email, '@') let $lines := sum($c/diff/file/@added)
            order by $lines descending return [$domain, $lines]\
            """
                .formatted(year),
            () ->
                sums(
                        commits(archive.all()).filter(c -> c.year() == year),
                        Commit::domain,
                        c -> c.changes.stream().mapToLong(Change::added).sum())
                    .ranked()),
        scalar(
            "in-no-release",
            "count(/archive/origin[@language = '%s']//commit[not(descendant-or-self::commit/@tag)])"
                .formatted(language),
            () ->
                archive
                    .where(r -> r.language.equals(language))
                    .flatMapToLong(
                        r -> Arrays.stream(r.history.subtreeSums(c -> c.tag == null ? 0 : 1)))
                    .filter(tags -> tags == 0)
                    .count()),
        table(
            "weekend-hours",
            """
            for $a in //commit/author let $t := xs:dateTime($a/@date) where day-of-week($t) >= 6
            group by $h := hours-from-dateTime($t) order by $h return [$h, count($a)]\
            """,
            () ->
                counts(
                        commits(archive.all())
                            .map(c -> c.date.written())
                            .filter(t -> t.getDayOfWeek().getValue() >= 6)
                            .map(t -> t.getHour()))
                    .byKey()),
        scalar(
            "reverted-by-another",
            """
            count(//commit/commit[starts-with(message, 'Revert:')][author/@email != ../author/@email])\
            """,
            () ->
                archive
                    .all()
                    .flatMap(r ->
                        r.history.children(
                            (parent, c) -> c.reverts && !c.email().equals(parent.email())))
                    .count()),
        topTen(
            "largest-releases",
            """
            for $c in //commit[@tag]
            let $lines := sum($c/ancestor-or-self::commit/diff/file/(@added - @deleted))
            order by $lines descending return [$c/@id, $c/@tag, $lines]\
            """,
            () ->
                first(
                        archive
                            .all()
                            .flatMap(r -> r.history.with(r.history.pathSums(Commit::growth)))
                            .filter(release -> release.getKey().tag != null),
                        comparingLong(release -> -release.getValue()))
                    .map(release ->
                        row(
                            Words.hex(release.getKey().id, 40),
                            release.getKey().tag,
                            release.getValue()))),
        table(
            "join-forks-past-their-upstream",
            """
            for $fork in /archive/origin, $up in /archive/origin
            where $fork/@fork-of = $up/@url and count($fork//commit) > count($up//commit)
            group by $l := $up/@language order by count($fork) descending return [$l, count($fork)]\
            """,
            () ->
                counts(
                        archive
                            .all()
                            .flatMap(fork ->
                                Stream.<Long>ofNullable(fork.upstream)
                                    .flatMap(archive::at)
                                    .filter(up ->
                                        fork.history.nodes().size() > up.history.nodes().size()))
                            .map(Repository::language))
                    .ranked()),
        scalar(
            "join-newcomers",
            """
            let $known := //author[year-from-dateTime(@date) < %1$s]/@email
            return count(distinct-values(//author[year-from-dateTime(@date) = %1$s]/@email[not(. = $known)]))\
            """
                .formatted(year),
            () ->
                unmatched(
                        commits(archive.all()),
                        Commit::email,
                        c -> c.year() == year,
                        c -> c.year() < year)
                    .entries()
                    .count()));
  }
}
