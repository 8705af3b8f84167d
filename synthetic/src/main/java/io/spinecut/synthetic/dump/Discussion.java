package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.TextBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A forum thread. Times are seconds since 1970.
 *
 * @param comments in document order
 */
public record Discussion(
    long id,
    int forum,
    Prose title,
    int author,
    long created,
    boolean locked,
    List<Comment> comments) {
  public static final int FORUMS = 50;
  public static final int AUTHORS = 200_000;

  /** The author whose account is gone. */
  public static final int DELETED = AUTHORS - 1;

  private static final long START_OF_2023 = 1_672_531_200;

  /**
   * @param parent an index among the comments, or -1 for a reply to the thread
   * @param depth 1 for a reply to the thread
   * @param edited when, or 0 for never
   */
  public record Comment(
      long id,
      int parent,
      int depth,
      int author,
      long created,
      Prose body,
      int score,
      double toxicity,
      long edited) {}

  public static String authorName(int author) {
    return author == DELETED ? "[deleted]" : "u" + author;
  }

  static int drawAuthor(Dice dice) {
    return dice.chance(0.05) ? DELETED : dice.skewed(DELETED, 3);
  }

  static TextBuffer writeAuthor(int author, TextBuffer out) {
    return author == DELETED ? out.ascii("[deleted]") : out.character('u').natural(author);
  }

  static Discussion draw(Dice dice, int room) {
    long created = START_OF_2023 + dice.below(365 * 86_400);
    // A few threads are long arguments, tens of replies deep.
    double toLast = dice.chance(0.02) ? 0.95 : 0.55;
    List<Comment> comments = new ArrayList<>();
    for (int left = Math.min(room, dice.heavyTail(5, 8_000)); left > 0; left--) {
      int parent = comments.size() - 1;
      if (parent >= 0 && !dice.chance(toLast)) {
        for (int up = dice.below(comments.get(parent).depth()); up >= 0; up--) {
          parent = comments.get(parent).parent();
        }
      }
      int depth = parent < 0 ? 1 : comments.get(parent).depth() + 1;
      long time = (parent < 0 ? created : comments.get(parent).created()) + dice.below(7_200);
      int score =
          dice.chance(0.02) ? -dice.heavyTail(1, 900) : dice.heavyTail(1, 90_000) - dice.below(4);
      long edited = dice.chance(0.1) ? time + 60 + dice.below(3_600) : 0;
      comments.add(
          new Comment(
              dice.id(),
              parent,
              depth,
              drawAuthor(dice),
              time,
              dice.proseOrEssay(3, 20),
              score,
              dice.fraction(),
              edited));
    }
    return new Discussion(
        dice.id(),
        dice.skewed(FORUMS, 2),
        dice.prose(3, 14),
        drawAuthor(dice),
        created,
        dice.chance(0.03),
        comments);
  }

  /** Opens the comment's object, and writes the fields that come before its replies. */
  static void writeFront(Comment comment, TextBuffer out) {
    out.reserve().ascii("{\"id\": ").natural(comment.id()).ascii(", \"uuid\": \"");
    Model.uuid(comment.id(), out).ascii("\", \"author\": \"");
    writeAuthor(comment.author(), out).ascii("\", \"created\": \"").dateTime(comment.created());
    comment.body().write(Prose.Style.JSON, out.ascii("Z\", \"body\": \"")).character('"');
  }

  /** Writes the fields that follow its replies. */
  static TextBuffer writeBack(Comment comment, TextBuffer out) {
    out.reserve().ascii(", \"score\": ").integer(comment.score());
    out.ascii(", \"toxicity\": ").shortest(comment.toxicity()).ascii(", \"edited\": ");
    return comment.edited() == 0 ? out.ascii("false") : out.natural(comment.edited()).ascii(".0");
  }
}
