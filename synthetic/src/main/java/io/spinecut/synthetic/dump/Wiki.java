package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.TextBuffer;
import java.util.ArrayList;
import java.util.List;

/** XML: a wiki's pages and their revisions, indented, with every field in a child element. */
public final class Wiki extends Model<Wiki.Page> {
  public static final int NAMESPACES = 16;

  public record Page(long id, int namespace, List<Revision> revisions) {}

  /**
   * @param anonymous whether it has an address in place of a user's name and id
   */
  public record Revision(
      long id, long time, int user, boolean anonymous, boolean minor, Prose comment, Prose text) {}

  public Wiki() {
    super(
        Frame.list(
            Notation.XML,
            "<mediawiki xmlns=\"http://www.mediawiki.org/xml/export-0.11/\" xml:lang=\"en\">\n",
            "",
            "</mediawiki>\n"));
  }

  @Override
  Page draw(Dice dice, long item, int room, double progress) {
    List<Revision> revisions = new ArrayList<>();
    long time = 1_100_000_000L + dice.below(100_000_000);
    for (int index = 0, count = Math.min(room, dice.heavyTail(4, 20_000)); index < count; index++) {
      time += 1 + dice.below(50_000);
      boolean reverts = index > 2 && dice.chance(0.08);
      Prose text = reverts ? revisions.get(index - 2).text() : dice.proseOrEssay(8, 60);
      Prose comment = dice.chance(0.5) ? dice.prose(1, 6) : Prose.NONE;
      long id = 9 * (item + index) + 1 + dice.below(9);
      revisions.add(
          new Revision(
              id, time, dice.skewed(50_000, 3), dice.chance(0.2), dice.chance(0.2), comment, text));
    }
    return new Page(item + 1, dice.chance(0.6) ? 0 : 1 + dice.skewed(NAMESPACES - 1, 3), revisions);
  }

  @Override
  int items(Page page) {
    return page.revisions().size();
  }

  @Override
  void write(Page page, TextBuffer out) {
    out.ascii("  <page>\n    <title>Page ").natural(page.id()).ascii("</title>\n    <ns>");
    out.natural(page.namespace()).ascii("</ns>\n    <id>").natural(page.id()).ascii("</id>\n");
    for (Revision revision : page.revisions()) {
      writeRevision(revision, out.reserve());
    }
    out.ascii("  </page>\n");
  }

  private static void writeRevision(Revision revision, TextBuffer out) {
    out.ascii("    <revision>\n      <id>").natural(revision.id());
    out.ascii("</id>\n      <timestamp>").dateTime(revision.time());
    out.ascii("Z</timestamp>\n      <contributor>\n");
    if (revision.anonymous()) {
      out.ascii("        <ip>192.0.2.").natural(revision.user() % 256).ascii("</ip>\n");
    } else {
      out.ascii("        <username>U").natural(revision.user());
      out.ascii("</username>\n        <id>").natural(revision.user()).ascii("</id>\n");
    }
    out.ascii("      </contributor>\n").ascii(revision.minor() ? "      <minor />\n" : "");
    if (revision.comment().exists()) {
      revision
          .comment()
          .write(Prose.Style.XML_TEXT, out.ascii("      <comment>"))
          .ascii("</comment>\n");
    }
    out.ascii("      <text bytes=\"").natural(revision.text().bytes()).ascii("\">");
    revision.text().write(Prose.Style.XML_TEXT, out).ascii("</text>\n      <sha1>");
    sha(revision.text().seed(), out).ascii("</sha1>\n    </revision>\n");
  }
}
