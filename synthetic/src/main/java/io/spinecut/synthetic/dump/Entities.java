package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.TextBuffer;
import java.util.ArrayList;
import java.util.List;

/** JSON Lines: a knowledge base's entities, whose claims are keyed by thousands of properties. */
public final class Entities extends Model<Entities.Entity> {
  public static final int PROPERTIES = 12_000;
  public static final int REASONS = 1_500;
  public static final List<String> TYPES = List.of("item", "property", "lexeme");

  private static final List<String> RANKS = List.of("normal", "preferred", "deprecated");

  /**
   * @param retired the reason, or -1 if the entity has no such field
   */
  public record Entity(
      long number,
      int type,
      Prose label,
      List<Claim> claims,
      int editor,
      int links,
      long modified,
      int retired) {}

  public record Claim(int property, List<Statement> statements) {}

  public record Statement(int rank, int cents) {}

  public Entities() {
    super(Frame.LINES);
  }

  public static String reason(int retired) {
    return retired == 0 ? "spam" : "merged in batch " + retired;
  }

  @Override
  Entity draw(Dice dice, long item, int room, double progress) {
    List<Claim> claims = new ArrayList<>();
    for (int left = dice.chance(1e-4) ? 300 + dice.below(900) : dice.below(7); left > 0; left--) {
      int property = dice.skewed(PROPERTIES, 4);
      if (!holds(claims, property)) {
        Statement first = statement(dice);
        claims.add(
            new Claim(
                property, dice.chance(0.5) ? List.of(first) : List.of(first, statement(dice))));
      }
    }
    int type = dice.chance(0.9) ? 0 : 1 + dice.below(2);
    int retired = dice.chance(0.001) ? dice.skewed(REASONS, 4) : -1;
    long modified = 1_400_000_000L + dice.below(300_000_000);
    return new Entity(
        item + 1,
        type,
        dice.prose(2, 12),
        claims,
        Discussion.drawAuthor(dice),
        dice.skewed(5_000, 3),
        modified,
        retired);
  }

  private static boolean holds(List<Claim> claims, int property) {
    for (Claim claim : claims) {
      if (claim.property() == property) {
        return true;
      }
    }
    return false;
  }

  private static Statement statement(Dice dice) {
    return new Statement(Math.max(0, dice.below(10) - 7), dice.below(1_000_000));
  }

  @Override
  void write(Entity entity, TextBuffer out) {
    out.ascii("{\"id\": \"Q").natural(entity.number());
    out.ascii("\", \"type\": \"").ascii(TYPES.get(entity.type())).ascii("\", \"label\": \"");
    entity.label().write(Prose.Style.JSON, out).ascii("\", \"claims\": {");
    String before = "\"P";
    for (Claim claim : entity.claims()) {
      out.reserve().ascii(before).natural(claim.property());
      String beforeStatement = "\": [{\"rank\": \"";
      for (Statement statement : claim.statements()) {
        out.ascii(beforeStatement).ascii(RANKS.get(statement.rank()));
        out.ascii("\", \"amount\": ").decimal(statement.cents(), 2);
        beforeStatement = "}, {\"rank\": \"";
      }
      out.ascii("}]");
      before = ", \"P";
    }
    Discussion.writeAuthor(entity.editor(), out.ascii("}, \"editor\": \""));
    out.ascii("\", \"links\": ").natural(entity.links());
    out.ascii(", \"modified\": \"").dateTime(entity.modified()).ascii("Z\"");
    if (entity.retired() >= 0) {
      out.ascii(", \"retired\": \"").ascii(reason(entity.retired())).character('"');
    }
    out.character('}');
  }
}
