package io.spinecut.bench.analysts;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;
import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.means;
import static io.spinecut.bench.analysts.Groups.medians;
import static io.spinecut.bench.analysts.Groups.sums;
import static io.spinecut.bench.analysts.Groups.unmatched;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Games of chess, after the exports of Lichess. */
record ChessGames(long size) implements Dump<ChessGames.Game> {
  private static final String[] SPEEDS = {"blitz", "bullet", "rapid", "classical"};
  private static final String[] MOVES =
      "e4 d4 Nf3 e5 c5 Nc6 d5 Nf6 O-O Nc3 e6 c4 Bc4 exd5 Be7 g6 Bb5+ a6 h3 Qxd5 Re1 Rxe8+ Kh1 f4 Qe2 b5 Bxf6 Rad8"
          .split(" ");

  /** A draw has no winner. */
  @JsonInclude(NON_NULL)
  record Game(
      String id,
      boolean rated,
      String speed,
      long createdAt,
      Time localStart,
      String status,
      Players players,
      @Nullable String winner,
      Opening opening,
      Moves moves,
      @Nullable List<Integer> clocks,
      @Nullable String rematchOf,
      @JsonIgnore long earlier) {
    String result() {
      return winner == null ? "draw" : winner;
    }

    int gap() {
      return players.white.rating - players.black.rating;
    }

    Stream<Player> both() {
      return Stream.of(players.white, players.black);
    }

    int year() {
      return new Time(localStart.second(), 0).written().getYear();
    }
  }

  record Players(Player white, Player black) {}

  @JsonInclude(NON_NULL)
  record Player(User user, int rating, int ratingDiff, @Nullable Analysis analysis) {}

  record User(String name, String flag) {}

  record Analysis(int blunder, int acpl) {}

  record Opening(String eco, String name) {}

  record Moves(long seed, int plies) {
    @JsonValue
    @Override
    public String toString() {
      Dice dice = new Dice(seed, 0);
      return String.join(" ", dice.list(plies, () -> dice.pick(MOVES)));
    }
  }

  @Override
  public String name() {
    return "chess-games";
  }

  @Override
  public Game record(long index, Dice dice) {
    long white = dice.key(12_000_000);
    Time start = dice.time(2019, 2025).atHomeOf(white);
    String winner = dice.maybe(95, dice.percent(52) ? "white" : "black");
    int gain = winner == null ? 0 : (winner.equals("white") ? 1 : -1) * (1 + dice.tail(5));
    int opening = dice.zipf(3_000);
    int plies = dice.between(4, 70) + dice.zipf(120);
    boolean analysed = dice.percent(12);
    long earlier = dice.below(1 + size / 700);
    return new Game(
        id(index),
        dice.percent(88),
        dice.pick(SPEEDS),
        start.second() * 1_000 + dice.below(1_000),
        start,
        winner == null
            ? dice.pick("draw", "stalemate")
            : dice.pick("resign", "outoftime", "mate", "timeout"),
        new Players(
            player(white, gain, analysed, dice),
            player(dice.key(12_000_000), -gain, analysed, dice)),
        winner,
        new Opening(
            "BCADE".charAt(opening % 5) + Integer.toString(10 + opening / 5 % 90),
            Words.name(opening % 140) + " Defense: " + Words.name(opening + 500) + " Variation"),
        new Moves(dice.below(Long.MAX_VALUE), plies),
        analysed
            ? Stream.iterate(18_000, left -> Math.max(0, left - dice.tail(150)))
                .limit(plies)
                .toList()
            : null,
        dice.maybe(15, id(earlier)),
        earlier);
  }

  private static Player player(long person, int gain, boolean analysed, Dice dice) {
    Dice own = new Dice(8, person);
    return new Player(
        new User(Words.login(person), Words.country(person)),
        own.between(300, 1_400) + own.between(300, 1_400) + dice.between(-90, 90),
        gain,
        analysed ? new Analysis(dice.tail(1.5), 3 + dice.tail(35)) : null);
  }

  private static String id(long index) {
    return Long.toString(1_000_000_000_000L + 23 * Dice.id(index), 36);
  }

  @Override
  public String text(Game game) {
    return Json.CAMEL.write(game);
  }

  @Override
  public List<Question> questions(Document<Game> games, Dice dice) {
    Game wanted = games.any(dice);
    String user = games.any(dice).players.black.user.name;
    String line = dice.pick("e4", "d4") + " " + dice.pick("e5", "c5", "d5") + " ";
    String speed = dice.pick(SPEEDS);
    int rating = 100 * dice.between(16, 22);
    int year = dice.between(2020, 2024);
    return List.of(
        topTen(
            "latest-of-a-player",
            """
            for $g in /json/_[players/*/user/name = '%s'] order by $g/createdAt descending
            return [$g/id, $g/opening/name, $g/status]\
            """
                .formatted(user),
            () ->
                first(
                        games.where(g -> g.both().anyMatch(p -> p.user.name.equals(user))),
                        comparingLong(g -> -g.createdAt))
                    .map(g -> row(g.id, g.opening.name, g.status))),
        table(
            "results-of-a-line",
            """
            for $g in /json/_[speed = '%s'][starts-with(moves, '%s')]
            group by $result := if ($g/winner) then string($g/winner) else 'draw' return [$result, count($g)]\
            """
                .formatted(speed, line),
            () ->
                counts(
                        games
                            .where(
                                g -> g.speed.equals(speed) && g.moves.toString().startsWith(line))
                            .map(Game::result))
                    .byKey()),
        table(
            "look-up",
            """
            for $g in /json/_[id = '%s'] let $white := $g/players/white/user/name, $black := $g/players/black/user/name
            return [$white, $black, $g/status]\
            """
                .formatted(wanted.id),
            () ->
                Stream.of(
                    row(
                        wanted.players.white.user.name,
                        wanted.players.black.user.name,
                        wanted.status))),
        topTen(
            "openings-of-the-strong",
            """
            for $g in /json/_[rated = true()][(players/white/rating + players/black/rating) div 2 >= %s]
            group by $family := substring-before($g/opening/name, ':')
            order by count($g) descending return [$family, count($g)]\
            """
                .formatted(rating),
            () ->
                counts(
                        games
                            .where(g ->
                                g.rated && g.both().mapToInt(Player::rating).sum() >= 2 * rating)
                            .map(g -> g.opening.name.split(":", 2)[0]))
                    .ranked()),
        table(
            "upsets-by-speed",
            """
            for $g in /json/_[%s] let $gap := $g/players/white/rating - $g/players/black/rating
            where ($gap >= 300 and $g/winner = 'black') or ($gap <= -300 and $g/winner = 'white')
            group by $s := $g/speed return [$s, count($g)]\
            """
                .formatted(during(year)),
            () ->
                counts(
                        games
                            .where(g ->
                                g.year() == year
                                    && Math.abs(g.gap()) >= 300
                                    && g.result().equals(g.gap() > 0 ? "black" : "white"))
                            .map(Game::speed))
                    .byKey()),
        table(
            "blunders-by-rating",
            """
            for $p in /json/_[speed = '%s']/players/*[analysis] group by $band := $p/rating idiv 200 * 200
            order by $band return [$band, round(avg($p/analysis/blunder), 2)]\
            """
                .formatted(speed),
            () ->
                means(
                        games
                            .where(g -> g.speed.equals(speed))
                            .flatMap(Game::both)
                            .filter(p -> p.analysis != null),
                        p -> p.rating / 200 * 200,
                        p -> Objects.requireNonNull(p.analysis).blunder)
                    .byKey()),
        topTen(
            "greatest-climbers",
            """
            for $p in /json/_[%s][rated = true()]/players/* group by $name := $p/user/name
            order by sum($p/ratingDiff) descending return [$name, sum($p/ratingDiff)]\
            """
                .formatted(during(year)),
            () ->
                sums(
                        games.where(g -> g.year() == year && g.rated).flatMap(Game::both),
                        p -> p.user.name,
                        Player::ratingDiff)
                    .ranked()),
        table(
            "length-by-ending",
            """
            for $g in /json/_[%s] let $plies := count(tokenize($g/moves, ' '))
            group by $s := $g/status return [$s, median($plies)]\
            """
                .formatted(during(year)),
            () ->
                medians(games.where(g -> g.year() == year), Game::status, g -> g.moves.plies)
                    .byKey()),
        table(
            "join-results-of-rematches",
            """
            for $g in /json/_[speed = '%s'], $first in /json/_ where $first/id = $g/rematchOf
            group by $before := $first/status, $after := $g/status return [$before, $after, count($g)]\
            """
                .formatted(speed),
            () ->
                counts(
                        games
                            .where(g -> g.speed.equals(speed) && g.rematchOf != null)
                            .flatMap(g ->
                                games.at(g.earlier).map(before -> row(before.status, g.status))))
                    .byKey()),
        scalar(
            "join-players-who-left",
            """
            let $stayed := /json/_[%s]/players/*/user/name
            return count(distinct-values(/json/_[%s]/players/*/user/name[not(. = $stayed)]))\
            """
                .formatted(during(year + 1), during(year)),
            () ->
                unmatched(
                        games
                            .all()
                            .flatMap(g -> g.both().map(p -> Map.entry(p.user.name, g.year()))),
                        Map.Entry::getKey,
                        seat -> seat.getValue() == year,
                        seat -> seat.getValue() == year + 1)
                    .entries()
                    .count()));
  }

  private static String during(int year) {
    return "createdAt >= %s and createdAt < %s"
        .formatted(Time.startOf(year).second() * 1_000, Time.startOf(year + 1).second() * 1_000);
  }
}
