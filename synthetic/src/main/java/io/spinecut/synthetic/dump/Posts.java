package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.SplitMix;
import io.spinecut.synthetic.TextBuffer;

/**
 * XML: a question site's posts, one empty element each, with optional attributes and long prose.
 */
public final class Posts extends Model<Posts.Post> {
  /** 2010 began then, and the posts span this many days, in order. */
  public static final long START = 1_262_304_000;

  public static final int DAYS = 4_000;

  /**
   * A question if it has a title, and otherwise an answer, which has no views.
   *
   * @param owner -1 if the account is gone
   */
  public record Post(
      long id,
      long time,
      int score,
      int views,
      int owner,
      boolean accepted,
      int comments,
      Prose title,
      Prose body) {}

  public Posts() {
    super(
        Frame.list(
            Notation.XML,
            "<?xml version=\"1.0\" encoding=\"utf-8\"?>\r\n<posts>\r\n",
            "",
            "</posts>"));
  }

  @Override
  Post draw(Dice dice, long item, int room, double progress) {
    boolean question = dice.chance(0.4);
    return new Post(
        item + 1,
        START + (long) (progress * (DAYS - 1) * 86_400) + dice.below(60),
        dice.heavyTail(2, 20_000) - dice.below(5),
        question ? dice.heavyTail(60, 5_000_000) : 0,
        dice.chance(0.03) ? -1 : dice.skewed(500_000, 3),
        question && dice.chance(0.5),
        dice.skewed(15, 3),
        question ? dice.prose(4, 14) : Prose.NONE,
        dice.proseOrEssay(10, 110));
  }

  @Override
  void write(Post post, TextBuffer out) {
    boolean question = post.title().exists();
    long nearby = 1 + (post.body().seed() & 63);
    out.ascii("  <row Id=\"")
        .natural(post.id())
        .ascii("\" PostTypeId=\"")
        .natural(question ? 1 : 2);
    if (!question) {
      out.ascii("\" ParentId=\"").natural(Math.max(1, post.id() - nearby));
    } else if (post.accepted()) {
      out.ascii("\" AcceptedAnswerId=\"").natural(post.id() + nearby);
    }
    out.ascii("\" CreationDate=\"")
        .dateTime(post.time())
        .character('.')
        .digits(post.body().seed() >>> 8, 3);
    out.ascii("\" Score=\"").integer(post.score());
    if (question) {
      out.ascii("\" ViewCount=\"").natural(post.views());
    }
    post.body()
        .write(Prose.Style.XML_ATTRIBUTE, out.ascii("\" Body=\"&lt;p&gt;"))
        .ascii(".&lt;/p&gt;&#xA;");
    if (post.owner() >= 0) {
      out.ascii("\" OwnerUserId=\"").natural(post.owner());
    }
    out.ascii("\" LastActivityDate=\"").dateTime(post.time() + nearby * nearby * nearby * 97);
    out.character('.').digits(post.body().seed() >>> 24, 3);
    if (question) {
      post.title().write(Prose.Style.XML_ATTRIBUTE, out.ascii("\" Title=\"")).ascii("\" Tags=\"");
      for (int tag = 0; tag <= nearby % 4; tag++) {
        int word = 200 + Vocabulary.rank(SplitMix.at(~post.title().seed(), tag)) % 3_000;
        out.ascii("&lt;").ascii(Vocabulary.WORDS.get(word)).ascii("&gt;");
      }
    }
    out.ascii("\" CommentCount=\"").natural(post.comments()).ascii("\" />\r\n");
  }
}
