package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.distinctCounts;
import static io.spinecut.bench.analysts.Groups.groups;
import static io.spinecut.bench.analysts.Groups.matched;
import static io.spinecut.bench.analysts.Groups.means;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.filtering;
import static java.util.stream.Collectors.teeing;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Football matches with their line-ups and key events, after the feeds of sports data firms. */
record FootballMatches(long size) implements Dump<FootballMatches.Match> {
  private static final int STARTERS = 11;
  private static final int SQUAD = 16;

  /** A second leg has the index of its first leg, in which the other team was at home. */
  record Match(
      long index,
      @Nullable Long firstLeg,
      String competition,
      Time kickOff,
      @Nullable Integer attendance,
      Team home,
      Team away,
      List<Event> events) {

    int season() {
      return kickOff.written().getYear();
    }

    long goals(Team team) {
      return events.stream().filter(e -> e.isGoal() && e.club == team.club).count();
    }

    Stream<Team> teams() {
      return Stream.of(home, away);
    }
  }

  /** The starters come first. */
  record Team(long club, List<Long> players) {}

  /** Its place is in tenths of a percent of the pitch. */
  record Event(
      String type,
      int minute,
      long club,
      long player,
      int x,
      int y,
      @Nullable Shot shot,
      @Nullable String card,
      @Nullable Prose commentary) {

    boolean isGoal() {
      return shot != null && shot.outcome.equals("goal");
    }
  }

  record Shot(String outcome, String bodyPart, BigDecimal expectedGoals) {}

  @Override
  public String name() {
    return "football-matches";
  }

  @Override
  public String root() {
    return "matches";
  }

  @Override
  public Match record(long index, Dice dice) {
    Long firstLeg =
        index % 2 == 1 && dice.percent(20) ? index - 1 - 2L * dice.zipf(1 + index / 2) : null;
    Dice tie = new Dice(103, firstLeg == null ? index : firstLeg);
    long league = tie.key(6 + size / 20_000_000);
    int drawn = tie.between(0, 19);
    Team one = team(league * 20 + drawn, dice);
    Team other = team(league * 20 + (drawn + tie.between(1, 19)) % 20, dice);
    List<Event> events = new ArrayList<>();
    for (int minute = dice.between(1, 3); minute < 95; minute += dice.between(0, 4)) {
      events.add(event(minute, dice.percent(50) ? one : other, dice));
    }
    return new Match(
        index,
        firstLeg,
        Words.name(league) + (firstLeg != null || tie.percent(15) ? " Cup" : " League"),
        tie.time(2005, 2025).plus(firstLeg == null ? 0 : 14 * Time.DAY),
        dice.maybe(80, Math.min(99_000, 50 + dice.tail(3_000))),
        firstLeg == null ? one : other,
        firstLeg == null ? other : one,
        events);
  }

  private static Team team(long club, Dice dice) {
    int first = dice.zipf(200);
    return new Team(club, IntStream.range(0, SQUAD).mapToObj(i -> club * 150 + first + i).toList());
  }

  private static Event event(int minute, Team team, Dice dice) {
    String type = dice.pick("shot", "foul", "corner", "offside", "save", "card", "injury");
    return new Event(
        type,
        minute,
        team.club,
        team.players.get(dice.zipf(minute < 60 ? STARTERS : SQUAD)),
        dice.between(type.equals("shot") ? 650 : 0, 1000),
        dice.between(0, 1000),
        type.equals("shot")
            ? new Shot(
                dice.pick("missed", "saved", "goal", "blocked", "post"),
                dice.pick("right foot", "left foot", "head"),
                BigDecimal.valueOf(Math.min(990, 5 + dice.tail(60)), 3))
            : null,
        type.equals("card") ? (dice.percent(6) ? "red" : "yellow") : null,
        dice.maybe(30, dice.prose(6 + dice.tail(10))));
  }

  private static String player(long key) {
    return "p" + Dice.id(key);
  }

  @Override
  public String text(Match m) {
    Xml xml =
        new Xml()
            .open(
                "match",
                "id",
                Dice.id(m.index),
                "competition",
                m.competition,
                "season",
                m.season(),
                "kickoff",
                m.kickOff,
                "first_leg",
                m.firstLeg == null ? null : Dice.id(m.firstLeg))
            .leaf("attendance", m.attendance);
    lineUp(xml, m, m.home, "home");
    lineUp(xml, m, m.away, "away");
    xml.open("events");
    for (Event e : m.events) {
      xml.open(
          "event",
          "type",
          e.type,
          "minute",
          e.minute,
          "team",
          "t" + e.club,
          "player",
          player(e.player),
          "x",
          BigDecimal.valueOf(e.x, 1),
          "y",
          BigDecimal.valueOf(e.y, 1),
          "card",
          e.card);
      if (e.shot != null) {
        xml.empty(
            "shot",
            "outcome",
            e.shot.outcome,
            "body_part",
            e.shot.bodyPart,
            "xg",
            e.shot.expectedGoals);
      }
      xml.leaf("commentary", e.commentary).close();
    }
    return xml.close().close().toString();
  }

  private static void lineUp(Xml xml, Match m, Team team, String side) {
    xml.open(
        "team",
        "id",
        "t" + team.club,
        "side",
        side,
        "name",
        Words.name(team.club),
        "score",
        m.goals(team));
    for (int i = 0; i < SQUAD; i++) {
      long key = team.players.get(i);
      xml.leaf(
          "player", Words.name(key), "id", player(key), "status", i < STARTERS ? "start" : "sub");
    }
    xml.close();
  }

  private static Stream<Event> events(Stream<Match> matches) {
    return matches.flatMap(m -> m.events.stream());
  }

  private static long goalsFromCorners(Match m) {
    return IntStream.range(1, m.events.size())
        .filter(i -> {
          Event before = m.events.get(i - 1);
          Event e = m.events.get(i);
          return e.isGoal() && before.type.equals("corner") && before.club == e.club;
        })
        .count();
  }

  private static boolean bySubstitute(Match m, Event e) {
    return m.teams().anyMatch(team -> team.players.indexOf(e.player) >= STARTERS);
  }

  private static boolean isComeback(Match first, Match second) {
    long deficit = first.goals(first.home) - first.goals(first.away);
    return deficit > 0 && second.goals(second.home) - second.goals(second.away) > deficit;
  }

  @Override
  public List<Question> questions(Document<Match> matches, Dice dice) {
    Match wanted = matches.any(dice);
    int since = dice.between(2008, 2018);
    String topic = Words.topic(dice);
    int late = dice.between(70, 85);
    int edge = dice.between(80, 85);
    return List.of(
        table(
            "look-up",
            """
            for $e in /matches/match[@id = '%s']/events/event[shot/@outcome = 'goal' or @card]
            return [$e/@minute, $e/@type, $e/@player]\
            """
                .formatted(Dice.id(wanted.index)),
            () ->
                wanted.events.stream()
                    .filter(e -> e.isGoal() || e.card != null)
                    .map(e -> row(e.minute, e.type, player(e.player)))),
        topTen(
            "top-scorers",
            """
            for $e in //match[@season >= %s]//event[shot/@outcome = 'goal']
            group by $player := $e/@player order by count($e) descending, $player
            return [$player, count($e)]\
            """
                .formatted(since),
            () ->
                counts(
                        events(matches.where(m -> m.season() >= since))
                            .filter(Event::isGoal)
                            .map(e -> player(e.player)))
                    .ranked()),
        table(
            "shots-in-the-box",
            """
            for $s in //event[@x >= %s and @y >= 21 and @y <= 79]/shot
            group by $part := $s/@body_part order by $part
            return [$part, count($s), count($s[@outcome = 'goal'])]\
            """
                .formatted(edge),
            () ->
                groups(
                        events(matches.all())
                            .filter(e -> e.x >= edge * 10 && e.y >= 210 && e.y <= 790)
                            .flatMap(e -> Stream.ofNullable(e.shot)),
                        Shot::bodyPart,
                        teeing(
                            counting(),
                            filtering((Shot s) -> s.outcome.equals("goal"), counting()),
                            (shots, goals) -> row(shots, goals)))
                    .byKey()),
        table(
            "crowds-at-home-wins",
            """
            for $m in /matches/match[attendance]
            where number($m/team[@side = 'home']/@score) > number($m/team[@side = 'away']/@score)
            group by $season := $m/@season order by $season
            return [$season, round(avg($m/attendance), 2)]\
            """,
            () ->
                means(
                        matches.where(
                            m -> m.attendance != null && m.goals(m.home) > m.goals(m.away)),
                        Match::season,
                        m -> requireNonNull(m.attendance))
                    .byKey()),
        topTen(
            "clubs-with-most-starters",
            """
            for $t in //match[@season >= %s]/team group by $club := $t/@id
            let $used := count(distinct-values($t/player[@status = 'start']/@id))
            order by $used descending, $club return [$club, $used]\
            """
                .formatted(since),
            () ->
                distinctCounts(
                        matches
                            .where(m -> m.season() >= since)
                            .flatMap(Match::teams)
                            .flatMap(t ->
                                t.players.stream().limit(STARTERS).map(p -> Map.entry(t.club, p))),
                        starter -> "t" + starter.getKey(),
                        starter -> starter.getValue())
                    .ranked()),
        scalar(
            "commentary-search",
            "count(//match[.//event[@minute >= %s]/commentary[matches(., '%s', 'i')]])"
                .formatted(late, topic),
            () ->
                matches
                    .where(m ->
                        m.events.stream()
                            .anyMatch(e ->
                                e.minute >= late
                                    && e.commentary != null
                                    && e.commentary.mentions(topic)))
                    .count()),
        scalar(
            "goals-from-corners",
            "count(//event[shot/@outcome = 'goal'][@team = preceding-sibling::event[1][@type = 'corner']/@team])",
            () -> matches.all().mapToLong(FootballMatches::goalsFromCorners).sum()),
        scalar(
            "late-goals-by-substitutes",
            """
            sum(for $m in /matches/match
                return count($m/events/event[@minute >= %s][shot/@outcome = 'goal']
                                            [@player = $m/team/player[@status = 'sub']/@id]))\
            """
                .formatted(late),
            () ->
                matches
                    .all()
                    .flatMap(m ->
                        m.events.stream()
                            .filter(e -> e.minute >= late && e.isGoal() && bySubstitute(m, e)))
                    .count()),
        topTen(
            "join-second-leg-comebacks",
            """
            for $second in /matches/match[@first_leg], $first in /matches/match
            where $first/@id = $second/@first_leg
            let $deficit := $first/team[@side = 'home']/@score - $first/team[@side = 'away']/@score
            where $deficit > 0
              and $second/team[@side = 'home']/@score - $second/team[@side = 'away']/@score > $deficit
            group by $cup := $second/@competition order by count($second) descending, $cup
            return [$cup, count($second)]\
            """,
            () ->
                counts(
                        matches
                            .where(m ->
                                m.firstLeg != null
                                    && matches
                                        .at(m.firstLeg)
                                        .anyMatch(first -> isComeback(first, m)))
                            .map(Match::competition))
                    .ranked()),
        topTen(
            "join-fouls-of-the-sent-off",
            """
            let $sentOff := //event[@card = 'red']/@player
            for $foul in //event[@type = 'foul'][@player = $sentOff]
            group by $player := $foul/@player order by count($foul) descending, $player
            return [$player, count($foul)]\
            """,
            () ->
                matched(
                        events(matches.all()),
                        e -> player(e.player),
                        e -> e.type.equals("foul"),
                        e -> "red".equals(e.card))
                    .ranked()));
  }
}
