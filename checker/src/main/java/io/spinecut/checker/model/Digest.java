package io.spinecut.checker.model;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * Stands for an export's text, or for many rows, in a history. The checker's documents have one way
 * to be written.
 */
public final class Digest {
  private Digest() {}

  public static String of(String text) {
    return UUID.nameUUIDFromBytes(text.strip().getBytes(StandardCharsets.UTF_8)).toString();
  }

  public static String of(List<List<String>> rows) {
    return of(rows.toString());
  }

  public static String of(Recipe recipe) {
    return of(new Text(recipe).exported());
  }
}
