package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.TextBuffer;

/**
 * XML: a phylogeny that is one ladder. Each clade holds a named tip and the next clade, in either
 * order. The indentation doesn't grow, as no real file's could at this depth.
 */
public final class Clades extends Model<Clades.Clade> {
  public static final int SPECIES = 1_000;

  /** Branch lengths are in units of ten to the minus this. */
  public static final int PLACES = 5;

  /**
   * @param confidence a percentage, or -1 for none
   * @param duplications follows the nested clades, unless it is 0
   */
  public record Clade(
      long level, int length, int confidence, int duplications, boolean tipFirst, Tip tip) {}

  public record Tip(int length, int species, Prose description) {}

  public Clades() {
    super(
        new Frame(
            Notation.XML,
            true,
            "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<phyloxml xmlns=\"http://www.phyloxml.org\">\n<phylogeny rooted=\"true\">\n",
            "",
            "",
            "</phylogeny>\n</phyloxml>\n"));
  }

  @Override
  Clade draw(Dice dice, long item, int room, double progress) {
    Prose description = dice.chance(0.6) ? dice.prose(3, 16) : Prose.NONE;
    Tip tip = new Tip(dice.skewed(100_000, 2), dice.skewed(SPECIES, 2), description);
    int confidence = dice.chance(0.8) ? 100 - dice.skewed(100, 2) : -1;
    return new Clade(
        item, dice.skewed(100_000, 3), confidence, dice.skewed(4, 4), dice.chance(0.5), tip);
  }

  @Override
  void write(Clade clade, TextBuffer out) {
    out.ascii("<clade>\n  <branch_length>")
        .decimal(clade.length(), PLACES)
        .ascii("</branch_length>\n");
    if (clade.confidence() >= 0) {
      out.ascii("  <confidence type=\"bootstrap\">")
          .natural(clade.confidence())
          .ascii(".0</confidence>\n");
    }
    if (clade.tipFirst()) {
      writeTip(clade, out);
    }
  }

  @Override
  void close(Clade clade, TextBuffer out) {
    if (!clade.tipFirst()) {
      writeTip(clade, out);
    }
    if (clade.duplications() > 0) {
      out.ascii("  <events>\n    <duplications>").natural(clade.duplications());
      out.ascii("</duplications>\n  </events>\n");
    }
    out.ascii("</clade>\n");
  }

  private static void writeTip(Clade clade, TextBuffer out) {
    Tip tip = clade.tip();
    out.ascii("  <clade>\n    <name>seq_").natural(clade.level());
    out.ascii("</name>\n    <branch_length>").decimal(tip.length(), PLACES);
    out.ascii("</branch_length>\n    <taxonomy>\n      <id provider=\"ncbi\">")
        .natural(9_000 + 37L * tip.species());
    out.ascii("</id>\n      <code>SP").natural(tip.species()).ascii("</code>\n    </taxonomy>\n");
    if (tip.description().exists()) {
      tip.description().write(Prose.Style.XML_TEXT, out.ascii("    <desc>")).ascii("</desc>\n");
    }
    out.ascii("  </clade>\n");
  }
}
