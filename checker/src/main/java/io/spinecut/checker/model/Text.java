package io.spinecut.checker.model;

import io.spinecut.checker.model.Recipe.Spelling;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.zip.GZIPOutputStream;

/** Writes a recipe's document. */
public final class Text {
  private final Recipe recipe;
  private final Tree tree;
  private final StringBuilder text = new StringBuilder();

  public Text(Recipe recipe) {
    this.recipe = recipe;
    tree = new Tree(recipe);
    switch (recipe.format()) {
      case "xml" -> writeNodes();
      case "json" -> {
        text.append('[');
        writeNodes();
        text.append(']');
      }
      default -> {
        String lines = (decoy(3) + "\n").repeat(recipe.nodes() / 10);
        text.append(lines);
        writeNodes();
        text.append('\n').append(lines);
      }
    }
  }

  /** What an export must give. */
  public String exported() {
    return text.toString();
  }

  /** What an ingest is given. */
  public byte[] source() {
    return switch (recipe.spelling()) {
      case PLAIN, DECOYS -> utf8(text);
      case DIALECT ->
          utf8(
              recipe.json()
                  ? text
                  : "<!DOCTYPE n [<!ENTITY seven '7'>]>" + exported().replace("7", "&seven;"));
      case GZIP -> gzip(utf8(text));
      case UTF_16 -> exported().getBytes(StandardCharsets.UTF_16);
      case MALFORMED -> {
        byte[] bytes = utf8(text);
        int mark = recipe.json() ? 0 : "</".length();
        byte wrong = (byte) (recipe.json() ? '}' : 'x');
        bytes[firstError() + mark] = wrong;
        bytes[text.lastIndexOf(close()) + mark] = wrong;
        yield bytes;
      }
    };
  }

  /** The source with one digit changed, or with one more. Either way it is still well formed. */
  public byte[] altered(boolean sameLength) {
    String marker = recipe.json() ? "\"t\":" : "<t>";
    int digit = text.lastIndexOf(marker) + marker.length();
    String original = text.substring(digit, digit + 1);
    String other = (original.equals("1") ? "2" : "1") + (sameLength ? "" : original);
    text.replace(digit, digit + 1, other);
    byte[] source = source();
    text.replace(digit, digit + other.length(), original);
    return source;
  }

  /** The offset of the first wrong close, if the recipe is malformed. */
  public int firstError() {
    return text.indexOf(close(), text.length() * 2 / 3);
  }

  private String close() {
    return recipe.json() ? "],\"t\"" : "</n>";
  }

  private void writeNodes() {
    int open = -1;
    for (int node = 0; node < tree.parent.length; node++) {
      boolean follows = open != tree.parent[node];
      closeUpTo(open, tree.parent[node]);
      boolean hasDecoy = recipe.spelling() == Spelling.DECOYS && node % (recipe.nodes() / 4) == 9;
      String decoy = hasDecoy ? decoy(recipe.nodes() / 3) : "";
      String fields = recipe.fields() ? new Fields(tree.tail[node]).before(recipe.json()) : "";
      if (recipe.json()) {
        text.append(follows ? ",{" : "{").append(hasDecoy ? "\"s\":" + decoy + "," : "");
        text.append(fields).append("\"w\":").append(tree.weight[node]).append(",\"k\":[");
      } else {
        text.append("<n w=\"").append(tree.weight[node]).append("\">").append(decoy).append(fields);
      }
      open = node;
    }
    closeUpTo(open, -1);
  }

  private void closeUpTo(int innermost, int staysOpen) {
    for (int node = innermost; node != staysOpen; node = tree.parent[node]) {
      text.append(recipe.json() ? "],\"t\":" : "<t>").append(tree.tail[node]);
      text.append(recipe.json() ? "" : "</t>");
      text.append(recipe.fields() ? new Fields(tree.tail[node]).after(recipe.json()) : "");
      text.append(recipe.json() ? "}" : "</n>");
    }
  }

  private String decoy(int nodes) {
    return recipe.json()
        ? '"' + "{},[99,{}],[],1,2,".repeat(nodes) + '"'
        : "<!--" + "<n w=\"99\"><t>1</t></n>".repeat(nodes) + "-->";
  }

  private static byte[] utf8(CharSequence text) {
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  public static byte[] gzip(byte[] bytes) {
    var packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }
}
