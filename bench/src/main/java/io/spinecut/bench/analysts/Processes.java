package io.spinecut.bench.analysts;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;
import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.percentile;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.unmatched;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each login's processes inside those that started them, after DARPA's OpTC records of hosts. */
record Processes(long size) implements Dump<Tree<Processes.Run>> {
  private static final String[] PROGRAMS = {
    "svchost",
    "cmd",
    "chrome",
    "conhost",
    "powershell",
    "python",
    "winword",
    "excel",
    "git",
    "outlook"
  };

  /** Only the first process of a login has a session. */
  @JsonInclude(NON_NULL)
  record Run(
      String guid,
      int pid,
      Image image,
      Prose arguments,
      String user,
      boolean elevated,
      Time started,
      Usage usage,
      int exitCode,
      List<Flow> flows,
      @Nullable Session session) {
    boolean is(String program) {
      return image.name.equals(program);
    }

    long sent() {
      return flows.stream().mapToLong(Flow::bytesOut).sum();
    }
  }

  record Image(String name, String md5, boolean signed) {}

  record Usage(int cpuMs, int peakKb) {}

  record Flow(String host, int port, long bytesOut) {}

  /** A remote login names the first process of the login that it came from. */
  @JsonInclude(NON_NULL)
  record Session(
      String hostname, String site, @Nullable String openedFrom, @JsonIgnore long source) {}

  @Override
  public String name() {
    return "processes";
  }

  @Override
  public Tree<Run> record(long index, Dice dice) {
    long machine = dice.key(2_000_000);
    long source = dice.below(1 + size / 9_000);
    Session session =
        new Session(
            "ws-" + Dice.id(machine),
            Words.country(machine),
            dice.maybe(40, Words.hex(source, 32)),
            source);
    Run shell =
        run(
            index,
            Words.login(dice.key(3_000_000)),
            dice.time(2024, 2025).atHomeOf(machine),
            session,
            dice);
    return Tree.grow(
        index,
        size,
        dice,
        shell,
        parent ->
            run(
                ~dice.below(Long.MAX_VALUE),
                dice.percent(95) ? parent.user : Words.login(dice.key(3_000_000)),
                parent.started.plus(dice.tail(8)),
                null,
                dice));
  }

  private static Run run(long id, String user, Time started, @Nullable Session session, Dice dice) {
    int program = dice.percent(50) ? dice.zipf(PROGRAMS.length) : dice.zipf(400_000);
    return new Run(
        Words.hex(id, 32),
        4 * dice.between(100, 16_000),
        new Image(
            program(program),
            Words.hex((1L << 40) + 64L * program + dice.zipf(64), 32),
            program < 100 || program % 3 == 0),
        dice.prose(1 + dice.tail(3)),
        user,
        dice.percent(12),
        started,
        new Usage(dice.tail(200), 800 + dice.tail(9_000)),
        dice.percent(92) ? 0 : 1 + dice.zipf(255),
        dice.list(
            dice.percent(25) ? 1 + dice.tail(1) : 0,
            () ->
                new Flow(
                    host(dice.zipf(6_000_000)),
                    Integer.parseInt(dice.pick("443", "80", "53", "445", "22", "8080")),
                    60L + dice.tail(60) * (long) dice.tail(90))),
        session);
  }

  private static String program(int rank) {
    return (rank < PROGRAMS.length ? PROGRAMS[rank] : Words.madeUp(rank)) + ".exe";
  }

  private static String host(int rank) {
    return Words.madeUp(rank) + ".example";
  }

  private static Session session(Tree<Run> login) {
    return Objects.requireNonNull(login.root().session);
  }

  @Override
  public String text(Tree<Run> login) {
    return Json.SNAKE.write(login, "spawned");
  }

  private static Stream<Run> runs(Document<Tree<Run>> logins) {
    return logins.all().flatMap(Tree::all);
  }

  @Override
  public List<Question> questions(Document<Tree<Run>> logins, Dice dice) {
    Tree<Run> login = logins.any(dice);
    Run wanted = login.nodes().getLast();
    String host = host(dice.zipf(300));
    String program = program(dice.between(1, 9));
    String topic = Words.topic(dice);
    Time from = dice.time(2025, 2025).midnight();
    return List.of(
        table(
            "look-up",
            """
            for $p in //_[guid = '%s']
            return [$p/image/name, $p/user, $p/ancestor-or-self::_/session/hostname]\
            """
                .formatted(wanted.guid),
            () -> Stream.of(row(wanted.image.name, wanted.user, session(login).hostname))),
        topTen(
            "latest-contacts-with-a-host",
            """
            for $p in //_[flows/_/host = '%s'] order by xs:dateTime($p/started) descending
            return [$p/started, $p/user, $p/image/name]\
            """
                .formatted(host),
            () ->
                first(
                        runs(logins)
                            .filter(p -> p.flows.stream().anyMatch(f -> f.host.equals(host))),
                        comparingLong(p -> -p.started.second()))
                    .map(p -> row(p.started, p.user, p.image.name))),
        scalar(
            "shells-below-office",
            """
            count(//_[image/name = ('winword.exe', 'excel.exe')]//_[image/name = ('cmd.exe', 'powershell.exe')])\
            """,
            () ->
                logins
                    .all()
                    .flatMap(t -> t.under(p -> p.is("winword.exe") || p.is("excel.exe")))
                    .filter(p -> p.is("cmd.exe") || p.is("powershell.exe"))
                    .count()),
        topTen(
            "started-by-a-program",
            """
            for $p in //_[image/name = '%s']/spawned/_ group by $name := $p/image/name
            order by count($p) descending return [$name, count($p)]\
            """
                .formatted(program),
            () ->
                counts(
                        logins
                            .all()
                            .flatMap(t -> t.children((parent, p) -> parent.is(program)))
                            .map(p -> p.image.name))
                    .ranked()),
        table(
            "logins-with-an-argument",
            """
            for $l in /json/_[.//arguments[contains(lower-case(.), '%s')]]
            group by $site := $l/session/site order by count($l) descending return [$site, count($l)]\
            """
                .formatted(topic),
            () ->
                counts(
                        logins
                            .where(t -> t.all().anyMatch(p -> p.arguments.mentions(topic)))
                            .map(t -> session(t).site))
                    .ranked()),
        topTen(
            "elevations-by-user",
            """
            for $p in //_[elevated = false()]/spawned/_[elevated = true()]
            where xs:dateTime($p/started) >= xs:dateTime('%s')
            group by $u := $p/user order by count($p) descending return [$u, count($p)]\
            """
                .formatted(from),
            () ->
                counts(
                        logins
                            .all()
                            .flatMap(t ->
                                t.children((parent, p) ->
                                    !parent.elevated
                                        && p.elevated
                                        && p.started.second() >= from.second()))
                            .map(Run::user))
                    .ranked()),
        topTen(
            "sent-below-unsigned-programs",
            """
            for $p in //_[image/signed = false()] let $bytes := sum($p//bytes_out)
            order by $bytes descending return [$p/guid, $p/image/name, $bytes]\
            """,
            () ->
                first(
                        logins
                            .all()
                            .flatMap(t -> t.with(t.subtreeSums(Run::sent)))
                            .filter(sum -> !sum.getKey().image.signed),
                        comparingLong(sum -> -sum.getValue()))
                    .map(sum -> row(sum.getKey().guid, sum.getKey().image.name, sum.getValue()))),
        scalar(
            "depth-of-a-program",
            "quantile(//_[image/name = '%s']/count(ancestor::_), 0.95)".formatted(program),
            () ->
                percentile(
                    logins
                        .all()
                        .flatMap(t -> t.with(t.pathSums(p -> 1)))
                        .filter(level -> level.getKey().is(program))
                        .mapToLong(level -> level.getValue() - 1),
                    95)),
        topTen(
            "join-new-binaries",
            """
            let $since := xs:dateTime('%s'), $known := //_[xs:dateTime(started) < $since]/image/md5
            for $i in //_[xs:dateTime(started) >= $since]/image[not(md5 = $known)]
            group by $md5 := $i/md5 order by count($i) descending return [$md5, count($i)]\
            """
                .formatted(from),
            () ->
                unmatched(
                        runs(logins),
                        p -> p.image.md5,
                        p -> p.started.second() >= from.second(),
                        p -> p.started.second() < from.second())
                    .ranked()),
        table(
            "join-logins-between-sites",
            """
            for $to in /json/_, $from in /json/_
            where $to/session/opened_from = $from/guid and $to/user != $from/user
            group by $a := $from/session/site, $b := $to/session/site
            order by count($to) descending return [$a, $b, count($to)]\
            """,
            () ->
                counts(
                        logins
                            .where(t -> session(t).openedFrom != null)
                            .flatMap(to ->
                                logins
                                    .at(session(to).source)
                                    .filter(source -> !source.root().user.equals(to.root().user))
                                    .map(source -> row(session(source).site, session(to).site))))
                    .ranked()));
  }
}
