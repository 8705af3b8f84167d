package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.TextBuffer;

/** JSON Lines: the comments of discussions, flat, each with the ids of its parent and thread. */
public final class Comments extends Model<Discussion> {
  public Comments() {
    super(Frame.LINES);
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
    String before = "";
    for (Discussion.Comment comment : thread.comments()) {
      Discussion.writeFront(comment, out.ascii(before));
      Discussion.writeBack(comment, out).ascii(", \"parent_id\": ");
      if (comment.parent() < 0) {
        out.ascii("null");
      } else {
        out.natural(thread.comments().get(comment.parent()).id());
      }
      out.ascii(", \"thread_id\": ").natural(thread.id()).character('}');
      before = "\n";
    }
  }
}
