package io.spinecut.bench.analysts;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.spinecut.synthetic.BlockText;
import io.spinecut.synthetic.GeneratedDocument;
import io.spinecut.synthetic.Notation;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A social network's events in order of time, after the Bluesky data of ClickHouse's JSONBench: a
 * hundred a second, from users of whom a few are very busy and most come once.
 */
public record Firehose(long events, long seed) implements GeneratedDocument {
  private static final long FIRST_MICROS = 1_732_200_000_000_000L;
  private static final long MICROS_APART = 10_000;
  private static final int EVENTS_A_BLOCK = 1_000;
  private static final int USERS = 3_000_000;
  private static final String POST = "app.bsky.feed.post";

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Event(
      String did, @JsonProperty("time_us") long micros, String kind, @Nullable Commit commit) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Commit(
      String rev,
      String operation,
      String collection,
      String rkey,
      @JsonProperty("record") @Nullable Content content,
      @Nullable String cid) {}

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Content(
      @JsonProperty("$type") String type,
      String createdAt,
      @Nullable Object subject,
      List<String> langs,
      @Nullable Reply reply,
      @Nullable Prose text) {}

  record Reply(Link parent, Link root) {}

  record Link(String cid, String uri) {}

  @Override
  public Notation notation() {
    return Notation.JSONL;
  }

  @Override
  public String kind() {
    return "events";
  }

  @Override
  public String label() {
    return kind() + "-" + events + "-" + seed;
  }

  @Override
  public BlockText text() {
    return new BlockText(
        Math.ceilDiv(events, EVENTS_A_BLOCK),
        (out, block) -> {
          long end = Math.min(events, (block + 1) * EVENTS_A_BLOCK);
          for (long index = block * EVENTS_A_BLOCK; index < end; index++) {
            out.utf8(Json.CAMEL.write(event(index))).utf8("\n");
          }
        });
  }

  /** What queries ask about, by name. Each draw has other values. */
  public Map<String, Object> literals(int draw) {
    Dice dice = new Dice(~seed, draw);
    long post = postBefore(events / 2 + dice.below(events / 2));
    return Map.of(
        "cid", cid(post),
        "did", did(1_000 + dice.below(100_000)),
        "word", Words.madeUp(2_000 + dice.below(20_000)),
        "early", FIRST_MICROS + MICROS_APART * dice.below(1 + events / 100),
        "minute", FIRST_MICROS + MICROS_APART * post);
  }

  private Event event(long index) {
    Dice dice = new Dice(seed, index);
    long micros = FIRST_MICROS + MICROS_APART * index + dice.below(MICROS_APART);
    String collection = collection(index);
    if (collection == null) {
      return new Event(author(index), micros, dice.pick("identity", "account"), null);
    }
    boolean creates = collection.equals(POST) || dice.percent(95);
    return new Event(
        author(index),
        micros,
        "commit",
        new Commit(
            Long.toString(micros << 10 | dice.below(1 << 24), 32),
            creates ? "create" : "delete",
            collection,
            rkey(index),
            creates ? content(collection, index, micros, dice) : null,
            creates ? cid(index) : null));
  }

  private Content content(String type, long index, long micros, Dice dice) {
    String created = Instant.ofEpochMilli(micros / 1000 - dice.below(3000)).toString();
    if (!type.equals(POST)) {
      Object subject =
          type.contains(".feed.") ? earlierPost(index, dice) : did(rank(dice, USERS, 10));
      return new Content(type, created, subject, List.of(), null, null);
    }
    Link parent = earlierPost(index, dice);
    return new Content(
        type,
        created,
        null,
        List.of(dice.pick("en", "ja", "pt", "es", "de", "fr")),
        dice.maybe(47, new Reply(parent, dice.percent(60) ? parent : earlierPost(index, dice))),
        dice.prose(1 + dice.tail(8)));
  }

  /** In the shares of JSONBench's published answers. */
  private @Nullable String collection(long index) {
    long share = new Dice(seed + 1, index).below(1000);
    if (share < 959) {
      return share < 449
          ? "app.bsky.feed.like"
          : share < 809 ? "app.bsky.graph.follow" : share < 900 ? POST : "app.bsky.feed.repost";
    }
    return share >= 995
        ? null
        : "app.bsky."
            + new Dice(seed + 2, index)
                .pick(
                    "graph.block",
                    "actor.profile",
                    "graph.listitem",
                    "graph.listblock",
                    "graph.list");
  }

  private Link earlierPost(long index, Dice dice) {
    long post = postBefore(index - rank(dice, 200_000_000, 2000));
    return new Link(cid(post), "at://" + author(post) + "/" + POST + "/" + rkey(post));
  }

  /** It may lie before the first event. */
  private long postBefore(long index) {
    long post = index - 1;
    while (!POST.equals(collection(post))) {
      post--;
    }
    return post;
  }

  /** A rank below a bound, with a weight of 1 / (rank + offset). */
  private static long rank(Dice dice, long bound, double offset) {
    double share = (double) dice.below(1L << 53) * 0x1p-53;
    return (long) (offset * (StrictMath.pow(1 + (double) bound / offset, share) - 1));
  }

  private String author(long index) {
    return did(rank(new Dice(seed + 3, index), USERS, 100));
  }

  private String did(long user) {
    return "did:plc:" + base32(new Dice(seed + 4, user), 24);
  }

  private String cid(long index) {
    return "bafyrei" + base32(new Dice(seed + 5, index), 52);
  }

  private static String rkey(long index) {
    return Long.toString(FIRST_MICROS + MICROS_APART * index << 10 | Dice.hash(index) >>> 40, 32);
  }

  private static String base32(Dice dice, int length) {
    char[] text = new char[length];
    for (int at = 0; at < length; at++) {
      int digit = dice.between(0, 31);
      text[at] = (char) (digit < 26 ? 'a' + digit : '2' + digit - 26);
    }
    return new String(text);
  }
}
