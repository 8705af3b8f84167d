package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.TextBuffer;
import java.util.List;

/** JSON: discussions whose comments nest, with fields before and after their replies. */
public final class Threads extends Model<Discussion> {
  public Threads() {
    super(Frame.list(Notation.JSON, "{\"threads\": [\n", ",\n", "]}\n"));
  }

  @Override
  Discussion draw(Dice dice, long item, int room, double progress) {
    return Discussion.draw(dice, room);
  }

  @Override
  int items(Discussion thread) {
    return thread.comments().size();
  }

  @Override
  void write(Discussion thread, TextBuffer out) {
    out.ascii("{\"id\": ").natural(thread.id()).ascii(", \"forum\": \"f").natural(thread.forum());
    thread.title().write(Prose.Style.JSON, out.ascii("\", \"title\": \""));
    Discussion.writeAuthor(thread.author(), out.ascii("\", \"author\": \""));
    out.ascii("\", \"created\": \"").dateTime(thread.created()).ascii("Z\", \"replies\": [");
    List<Discussion.Comment> comments = thread.comments();
    for (int index = 0; index < comments.size(); index++) {
      Discussion.Comment comment = comments.get(index);
      if (comment.parent() != index - 1) {
        closeUpTo(comment.parent(), index - 1, comments, out).ascii(", ");
      }
      Discussion.writeFront(comment, out);
      out.ascii(", \"replies\": [");
    }
    closeUpTo(-1, comments.size() - 1, comments, out);
    out.ascii("], \"locked\": ").ascii(thread.locked() ? "true}" : "false}");
  }

  private static TextBuffer closeUpTo(
      int ancestor, int innermost, List<Discussion.Comment> comments, TextBuffer out) {
    for (int open = innermost; open != ancestor; open = comments.get(open).parent()) {
      Discussion.writeBack(comments.get(open), out.character(']')).character('}');
    }
    return out;
  }
}
