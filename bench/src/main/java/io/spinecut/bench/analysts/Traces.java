package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.distinct;
import static io.spinecut.bench.analysts.Answers.percentile;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.sums;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.topTen;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Traces with each span's calls nested in it, after OpenTelemetry's spans. */
record Traces(long size) implements Dump<Tree<Traces.Span>> {
  record Resource(String service, String host) {}

  record Http(String method, String url, int status) {}

  record Span(
      String spanId,
      Time startTime,
      long durationMicros,
      Resource resource,
      Http http,
      long userId,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String followsFrom,
      @JsonIgnore long cause) {
    boolean failed() {
      return http.status >= 500;
    }

    boolean in(String service) {
      return resource.service.equals(service);
    }
  }

  @Override
  public String name() {
    return "traces";
  }

  @Override
  public Tree<Span> record(long index, Dice dice) {
    Span root =
        span(
            id(index),
            dice.time(2024, 2024),
            dice.percent(40) ? dice.below(1 + size / 10_000) : -1,
            dice);
    return Tree.grow(
        index,
        size,
        dice,
        root,
        parent ->
            span(
                "s" + Long.toHexString(dice.below(Long.MAX_VALUE)),
                parent.startTime.plus(dice.below(2)),
                -1,
                dice));
  }

  private static String id(long index) {
    return "r" + Long.toHexString(Dice.id(index));
  }

  private static Span span(String id, Time start, long cause, Dice dice) {
    long host = dice.below(40_000);
    Http http =
        new Http(
            dice.pick("GET", "POST", "PUT", "DELETE"),
            "/api/" + Words.madeUp(dice.zipf(500)) + "/" + dice.below(90_000_000),
            dice.percent(3) ? 500 + dice.zipf(5) : dice.percent(6) ? 404 : 200);
    return new Span(
        id,
        start.atHomeOf(host),
        20 + dice.tail(3000),
        new Resource(Words.madeUp(dice.zipf(4000)), "node-" + host),
        http,
        Dice.id(dice.zipf(100_000_000)),
        cause < 0 ? null : id(cause),
        cause);
  }

  @Override
  public String text(Tree<Span> trace) {
    return Json.CAMEL.write(trace, "spans");
  }

  private static Stream<Span> spans(Document<Tree<Span>> traces) {
    return traces.all().flatMap(Tree::all);
  }

  @Override
  public List<Question> questions(Document<Tree<Span>> all, Dice dice) {
    Tree<Span> wanted = all.any(dice);
    String service = Words.madeUp(dice.between(2, 30));
    Time from = dice.time(2024, 2024).midnight();
    Time until = from.plus(7L * Time.DAY);
    return List.of(
        topTen(
            "failing-services",
            """
            for $s in //_[http/status >= 500] group by $name := $s/resource/service
            order by count($s) descending return [$name, count($s)]\
            """,
            () -> counts(spans(all).filter(Span::failed).map(s -> s.resource.service)).ranked()),
        scalar(
            "p99-of-a-service",
            "quantile(//_[resource/service = '%s']/durationMicros, 0.99)".formatted(service),
            () ->
                percentile(
                    spans(all).filter(s -> s.in(service)).mapToLong(Span::durationMicros), 99)),
        scalar(
            "time-in-a-trace",
            "sum(/json/_[spanId = '%s']//durationMicros)".formatted(wanted.root().spanId),
            () -> wanted.all().mapToLong(Span::durationMicros).sum()),
        scalar(
            "errors-downstream",
            "count(//_[resource/service = '%s']//_[http/status >= 500])".formatted(service),
            () -> all.all().flatMap(t -> t.under(s -> s.in(service))).filter(Span::failed).count()),
        topTen(
            "callees",
            """
            for $s in //_[resource/service = '%s']/spans/_ group by $name := $s/resource/service
            order by sum($s/durationMicros) descending return [$name, sum($s/durationMicros)]\
            """
                .formatted(service),
            () ->
                sums(
                        all.all().flatMap(t -> t.children((caller, _) -> caller.in(service))),
                        s -> s.resource.service,
                        Span::durationMicros)
                    .ranked()),
        scalar(
            "users-of-a-week",
            """
            count(distinct-values(//_[xs:dateTime(startTime) >= xs:dateTime('%s')
            and xs:dateTime(startTime) < xs:dateTime('%s')]/userId))\
            """
                .formatted(from, until),
            () ->
                distinct(
                    spans(all).filter(s -> s.startTime.within(from, until)).map(Span::userId))),
        scalar(
            "slowest-path",
            "max(//_/sum(ancestor-or-self::_/durationMicros))",
            () ->
                all.all()
                    .flatMapToLong(t -> Arrays.stream(t.pathSums(Span::durationMicros)))
                    .max()),
        topTen(
            "routes-not-found",
            """
            for $h in //http[status = 404] group by $route := replace($h/url, '/[0-9]+$', '')
            order by count($h) descending return [$route, count($h)]\
            """,
            () ->
                counts(
                        spans(all)
                            .filter(s -> s.http.status == 404)
                            .map(s -> s.http.url.substring(0, s.http.url.lastIndexOf('/'))))
                    .ranked()),
        scalar(
            "join-retries-of-failures",
            """
            count(for $t in /json/_, $cause in /json/_[http/status >= 500]
            where $t/followsFrom = $cause/spanId return $t)\
            """,
            () -> causes(all).filter(Span::failed).count()),
        topTen(
            "join-services-that-start-work",
            """
            for $t in /json/_, $cause in //_ where $t/followsFrom = $cause/spanId
            group by $name := $cause/resource/service order by count($t) descending
            return [$name, count($t)]\
            """,
            () -> counts(causes(all).map(s -> s.resource.service)).ranked()));
  }

  private static Stream<Span> causes(Document<Tree<Span>> traces) {
    return traces
        .where(t -> t.root().cause >= 0)
        .flatMap(t -> traces.at(t.root().cause))
        .map(Tree::root);
  }
}
