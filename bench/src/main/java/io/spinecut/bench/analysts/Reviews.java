package io.spinecut.bench.analysts;

import static io.spinecut.bench.analysts.Answers.distinct;
import static io.spinecut.bench.analysts.Answers.first;
import static io.spinecut.bench.analysts.Answers.median;
import static io.spinecut.bench.analysts.Answers.row;
import static io.spinecut.bench.analysts.Groups.counts;
import static io.spinecut.bench.analysts.Groups.groups;
import static io.spinecut.bench.analysts.Question.scalar;
import static io.spinecut.bench.analysts.Question.table;
import static io.spinecut.bench.analysts.Question.topTen;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.summarizingLong;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Product reviews with their product's details, after the Amazon Reviews data set. */
record Reviews(long size) implements Dump<Reviews.Review> {
  record Product(String asin, String store, List<String> categories, @Nullable BigDecimal price) {}

  record Review(
      long id,
      int rating,
      Prose title,
      Prose text,
      String userId,
      Product product,
      Time time,
      int helpfulVote,
      boolean verifiedPurchase,
      @Nullable Long updates,
      @JsonIgnore long earlier) {}

  @Override
  public String name() {
    return "reviews";
  }

  @Override
  public Review record(long index, Dice dice) {
    long user =
        dice.percent(30) ? dice.zipf(50_000_000) + dice.below(500) : dice.below(1 + size / 1500);
    long earlier = dice.below(1 + size / 700);
    return new Review(
        Dice.id(index),
        5 - dice.zipf(5),
        dice.prose(dice.between(2, 8)),
        dice.prose(3 + dice.tail(25)),
        user(user),
        product(dice.zipf(40_000_000) + dice.below(100)),
        dice.time(2012, 2023).atHomeOf(user),
        dice.tail(1.5),
        dice.percent(88),
        dice.maybe(6, Dice.id(earlier)),
        earlier);
  }

  private static String user(long rank) {
    return "A" + Long.toString(Dice.hash(rank), 32);
  }

  private static Product product(long rank) {
    Dice dice = new Dice(4, rank);
    return new Product(
        "B0" + Long.toString(Dice.id(rank), 36),
        Words.name(dice.zipf(900_000)),
        List.of(
            dice.pick("Home", "Clothing", "Electronics", "Books", "Toys", "Garden", "Pets"),
            Words.name(dice.zipf(3000))),
        dice.maybe(70, BigDecimal.valueOf(99 + dice.tail(2000), 2)));
  }

  @Override
  public String text(Review review) {
    return Json.SNAKE.write(review);
  }

  @Override
  public List<Question> questions(Document<Review> all, Dice dice) {
    Review wanted = all.any(dice);
    String topic = Words.topic(dice);
    int votes = dice.between(10, 30);
    Time from = dice.time(2013, 2022).midnight();
    Time until = from.plus(90L * Time.DAY);
    return List.of(
        table(
            "stars-of-a-product",
            """
            for $r in /json/_[product/asin = '%s'] group by $stars := $r/rating order by $stars
            return [$stars, count($r)]\
            """
                .formatted(wanted.product.asin),
            () ->
                counts(
                        all.where(r -> r.product.asin.equals(wanted.product.asin))
                            .map(Review::rating))
                    .byKey()),
        topTen(
            "stores-of-a-quarter",
            """
            for $r in /json/_ where xs:dateTime($r/time) >= xs:dateTime('%s')
            and xs:dateTime($r/time) < xs:dateTime('%s') group by $s := $r/product/store
            order by count($r) descending return [$s, count($r)]\
            """
                .formatted(from, until),
            () ->
                counts(all.where(r -> r.time.within(from, until)).map(r -> r.product.store))
                    .ranked()),
        table(
            "rating-by-category",
            """
            for $r in /json/_[verified_purchase = true()]
            group by $c := $r/product/categories/_[1] return [$c, round(avg($r/rating), 2)]\
            """,
            () ->
                groups(
                        all.where(Review::verifiedPurchase),
                        r -> r.product.categories.getFirst(),
                        collectingAndThen(summarizingLong(Review::rating), Answers::mean))
                    .byKey()),
        scalar(
            "complaints",
            "count(/json/_[rating <= 2][contains(lower-case(text), '%s')])".formatted(topic),
            () -> all.where(r -> r.rating <= 2 && r.text.mentions(topic)).count()),
        topTen(
            "most-helpful",
            """
            for $r in /json/_[rating = 1] order by $r/helpful_vote descending
            return [$r/id, $r/title, $r/helpful_vote]\
            """,
            () ->
                first(all.where(r -> r.rating == 1), comparingLong(r -> -r.helpfulVote))
                    .map(r -> row(r.id, r.title, r.helpfulVote))),
        scalar(
            "reviewers",
            "count(distinct-values(/json/_/user_id))",
            () -> distinct(all.all().map(Review::userId))),
        topTen(
            "unverified-praise",
            """
            for $r in /json/_[rating = 5 and verified_purchase = false()]
            group by $u := $r/user_id order by count($r) descending return [$u, count($r)]\
            """,
            () ->
                counts(all.where(r -> r.rating == 5 && !r.verifiedPurchase).map(Review::userId))
                    .ranked()),
        scalar(
            "length-for-dear-goods",
            "median(/json/_[product/price >= 100]/string-length(text))",
            () ->
                median(
                    all.where(r -> r.product.price != null && r.product.price.intValue() >= 100)
                        .mapToLong(r -> r.text.toString().length()))),
        scalar(
            "join-lowered-ratings",
            """
            count(for $new in /json/_, $old in /json/_ where $new/updates = $old/id
            and $new/rating < $old/rating return $new)\
            """,
            () ->
                all.where(r ->
                        r.updates != null
                            && all.at(r.earlier).anyMatch(old -> r.rating < old.rating))
                    .count()),
        topTen(
            "join-updated-helpful-reviews",
            """
            for $new in /json/_, $old in /json/_[helpful_vote >= %s] where $new/updates = $old/id
            group by $s := $old/product/store order by count($new) descending
            return [$s, count($new)]\
            """
                .formatted(votes),
            () ->
                counts(
                        all.where(r -> r.updates != null)
                            .flatMap(r -> all.at(r.earlier))
                            .filter(old -> old.helpfulVote >= votes)
                            .map(old -> old.product.store))
                    .ranked()));
  }
}
