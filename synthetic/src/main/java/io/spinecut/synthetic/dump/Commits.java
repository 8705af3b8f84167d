package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.TextBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * JSON: one chain of commits, each holding its parent, with the results of its tests after that.
 */
public final class Commits extends Model<Commits.Commit> {
  public static final int AUTHORS = 1_200;

  private static final List<String> ZONES = List.of("-08:00", "Z", "+01:00", "+09:00");

  /**
   * @param level 0 for the newest, which is the root
   */
  public record Commit(
      long level,
      long sha,
      int author,
      long time,
      Prose message,
      List<Change> files,
      boolean failed,
      double coverage) {}

  public record Change(int file, int added, int deleted) {}

  public Commits() {
    super(new Frame(Notation.JSON, true, "", "", "null", "\n"));
  }

  @Override
  Commit draw(Dice dice, long item, int room, double progress) {
    List<Change> files = new ArrayList<>();
    for (int left = dice.chance(1e-5) ? 5_000 : 1 + dice.below(3); left > 0; left--) {
      files.add(new Change(dice.below(6_000), dice.below(100), dice.below(90)));
    }
    long time = 1_700_000_000L - (long) (progress * 600_000_000) + dice.below(7_200);
    return new Commit(
        item,
        dice.bits(),
        dice.skewed(AUTHORS, 2),
        time,
        dice.prose(2, 9),
        files,
        dice.chance(0.3),
        100 * dice.fraction());
  }

  @Override
  void write(Commit commit, TextBuffer out) {
    sha(commit.sha(), out.ascii("{\"sha\": \""))
        .ascii("\", \"author\": \"dev")
        .natural(commit.author());
    out.ascii("\", \"date\": \"")
        .dateTime(commit.time())
        .ascii(ZONES.get(commit.author() % ZONES.size()));
    commit.message().write(Prose.Style.JSON, out.ascii("\", \"message\": \""));
    String before = "\", \"files\": [{\"path\": \"src/m";
    for (Change change : commit.files()) {
      out.reserve()
          .ascii(before)
          .natural(change.file() / 300)
          .ascii("/f")
          .natural(change.file() % 300);
      out.ascii(".c\", \"add\": ")
          .natural(change.added())
          .ascii(", \"del\": ")
          .natural(change.deleted());
      before = "}, {\"path\": \"src/m";
    }
    out.ascii("}], \"parent\": ");
  }

  @Override
  void close(Commit commit, TextBuffer out) {
    out.ascii(commit.failed() ? ", \"ci\": \"fail\"" : ", \"ci\": \"ok\"");
    out.ascii(", \"coverage\": ").shortest(commit.coverage()).character('}');
  }
}
