package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.sums;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparing;

import java.util.List;

/** A web server's log, whose strings are short, irregular and mostly distinct. */
record Requests(long size) implements Dump<Requests.Request> {
  record Request(String user, String host, String path, int status, int bytes, Time time) {}

  @Override
  public String name() {
    return "requests";
  }

  @Override
  public Request record(long index, Dice dice) {
    return new Request(
        Words.login(dice.below(5_000_000))
            + "@"
            + Words.madeUp(dice.zipf(3_000))
            + dice.pick(".com", ".org", ".example"),
        Words.madeUp(dice.below(200_000)) + "." + Words.madeUp(dice.zipf(500)) + ".net",
        "/"
            + String.join("/", dice.list(dice.between(1, 3), () -> Words.madeUp(dice.zipf(20_000))))
            + dice.pick(".html", ".png", ".js"),
        dice.percent(80) ? 200 : dice.percent(50) ? 404 : 500,
        dice.tail(5_000),
        dice.time(2024, 2024));
  }

  @Override
  public String text(Request request) {
    return Json.CAMEL.write(request);
  }

  @Override
  public List<Question> questions(Document<Request> all, Dice dice) {
    Request wanted = all.any(dice);
    String folder = wanted.path.substring(0, 4);
    String part = wanted.host.substring(0, wanted.host.indexOf('.'));
    return List.of(
        scalar(
            "of-a-user",
            "count(/json/_[user = '%s'])".formatted(wanted.user),
            () -> all.where(r -> r.user.equals(wanted.user)).count()),
        scalar(
            "under-a-folder",
            "count(/json/_[starts-with(path, '%s')])".formatted(folder),
            () -> all.where(r -> r.path.startsWith(folder)).count()),
        scalar(
            "bytes-of-images",
            "sum(/json/_[ends-with(path, '.png')]/bytes)",
            () -> all.where(r -> r.path.endsWith(".png")).mapToLong(Request::bytes).sum()),
        scalar(
            "similar-hosts",
            "count(/json/_[contains(host, '%s')])".formatted(part),
            () -> all.where(r -> r.host.contains(part)).count()),
        table(
            "bytes-by-extension",
            """
            for $r in /json/_ group by $type := substring-after($r/path, '.')
            return [$type, sum($r/bytes)]\
            """,
            () ->
                sums(all.all(), r -> r.path.substring(r.path.indexOf('.') + 1), Request::bytes)
                    .byKey()),
        topTen(
            "first-users",
            "for $r in /json/_[status = 200] order by $r/user return [$r/user, $r/path]",
            () ->
                first(all.where(r -> r.status == 200), comparing(Request::user))
                    .map(r -> row(r.user, r.path))));
  }
}
