package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.distinct;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;

import java.util.List;
import java.util.stream.Stream;

/** Records and their tracks, after the monthly dump of Discogs's releases. */
record Discogs(long size) implements Dump<Discogs.Release> {
  record Track(Prose title, int seconds) {}

  record Release(
      long id,
      Prose title,
      List<Integer> artists,
      String label,
      String format,
      List<String> genres,
      String country,
      Time released,
      Time edited,
      long main,
      List<Track> tracks) {
    int year() {
      return released.written().getYear();
    }
  }

  @Override
  public String name() {
    return "discogs";
  }

  @Override
  public String root() {
    return "releases";
  }

  @Override
  public Release record(long index, Dice dice) {
    return new Release(
        Dice.id(index),
        dice.prose(dice.between(1, 5)),
        dice.list(1 + dice.zipf(3), () -> dice.zipf(9_000_000) + dice.between(0, 50)),
        Words.name(dice.zipf(2_000_000)),
        dice.pick("Vinyl", "CD", "File", "Cassette", "Shellac"),
        dice.list(1 + dice.zipf(3), () -> genre(dice)).stream().distinct().toList(),
        dice.pick("US", "UK", "Germany", "France", "Japan", "Italy", "Brazil", "Sweden"),
        dice.time(1971, 2024),
        dice.time(2015, 2024).atHomeOf(dice.below(500_000)),
        dice.below(1 + size / 3000),
        dice.list(
            dice.between(1, 14),
            () -> new Track(dice.prose(dice.between(1, 5)), 60 + dice.tail(120))));
  }

  private static String genre(Dice dice) {
    return dice.pick("Rock", "Electronic", "Pop", "Jazz", "Funk / Soul", "Classical", "Reggae");
  }

  @Override
  public String text(Release r) {
    Xml xml = new Xml().open("release", "id", r.id, "edited", r.edited).open("artists");
    r.artists.forEach(
        a -> xml.open("artist").leaf("id", Dice.id(a)).leaf("name", Words.name(a)).close());
    xml.close().leaf("title", r.title).open("labels").empty("label", "name", r.label).close();
    xml.open("formats").empty("format", "name", r.format).close().open("genres");
    r.genres.forEach(genre -> xml.leaf("genre", genre));
    xml.close().leaf("country", r.country).leaf("released", r.released.date());
    xml.leaf("main_release", Dice.id(r.main)).open("tracklist");
    for (Track track : r.tracks) {
      String duration = track.seconds / 60 + ":" + track.seconds % 60 / 10 + track.seconds % 10;
      xml.open("track").leaf("title", track.title).leaf("duration", duration).close();
    }
    return xml.close().close().toString();
  }

  @Override
  public List<Question> questions(Document<Release> all, Dice dice) {
    Release wanted = all.any(dice);
    int artist = dice.between(30, 200);
    String genre = genre(dice);
    int minutes = dice.between(10, 30);
    Time since = dice.time(2022, 2023).midnight();
    return List.of(
        table(
            "an-artist-by-year",
            """
            for $r in /releases/release[artists/artist/id = %s]
            group by $y := substring($r/released, 1, 4) order by $y return [$y, count($r)]\
            """
                .formatted(Dice.id(artist)),
            () -> counts(all.where(r -> r.artists.contains(artist)).map(Release::year)).byKey()),
        table(
            "look-up",
            "for $r in //release[@id = '%s'] return [$r/title, $r/country, count($r//track)]"
                .formatted(wanted.id),
            () -> Stream.of(row(wanted.title, wanted.country, wanted.tracks.size()))),
        topTen(
            "labels-of-a-genre",
            """
            for $r in /releases/release[genres/genre = '%s']
            group by $l := $r/labels/label[1]/@name order by count($r) descending
            return [$l, count($r)]\
            """
                .formatted(genre),
            () -> counts(all.where(r -> r.genres.contains(genre)).map(Release::label)).ranked()),
        table(
            "vinyl-by-decade",
            """
            for $r in //release[formats/format/@name = 'Vinyl']
            group by $d := year-from-date(xs:date($r/released)) idiv 10 * 10
            return [$d, count($r)]\
            """,
            () ->
                counts(all.where(r -> r.format.equals("Vinyl")).map(r -> r.year() / 10 * 10))
                    .byKey()),
        scalar(
            "edited-lately",
            "count(//release[xs:dateTime(@edited) >= xs:dateTime('%s')])".formatted(since),
            () -> all.where(r -> r.edited.second() >= since.second()).count()),
        scalar(
            "artists-of-a-country",
            "count(distinct-values(//release[country = '%s']/artists/artist/id))"
                .formatted(wanted.country),
            () ->
                distinct(
                    all.where(r -> r.country.equals(wanted.country))
                        .flatMap(r -> r.artists.stream()))),
        scalar(
            "long-tracks",
            "count(//track[number(substring-before(duration, ':')) >= %s])".formatted(minutes),
            () ->
                all.all()
                    .flatMap(r -> r.tracks.stream())
                    .filter(t -> t.seconds >= minutes * 60)
                    .count()),
        topTen(
            "common-track-titles",
            """
            for $t in //track group by $title := $t/title order by count($t) descending
            return [$title, count($t)]\
            """,
            () -> counts(all.all().flatMap(r -> r.tracks.stream()).map(Track::title)).ranked()),
        table(
            "join-issued-abroad",
            """
            for $r in /releases/release, $m in /releases/release where $r/main_release = $m/@id
            and $r/country != $m/country group by $c := $m/country return [$c, count($r)]\
            """,
            () ->
                counts(
                        all.all()
                            .flatMap(r ->
                                all.at(r.main)
                                    .map(Release::country)
                                    .filter(c -> !c.equals(r.country))))
                    .byKey()),
        table(
            "join-originals-of-an-artist",
            """
            for $r in /releases/release[artists/artist/id = %s] for $m in /releases/release[@id = $r/main_release]
            return [$r/title, $m/released]\
            """
                .formatted(Dice.id(artist)),
            () ->
                all.where(r -> r.artists.contains(artist))
                    .flatMap(r -> all.at(r.main).map(m -> row(r.title, m.released.date())))));
  }
}
