package io.spinecut.checker.model;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** Stands for an export's text in a history. The checker's documents have one way to be written. */
public final class Digest {
  private Digest() {}

  public static String of(String text) {
    return UUID.nameUUIDFromBytes(text.strip().getBytes(StandardCharsets.UTF_8)).toString();
  }

  public static String of(Recipe recipe) {
    return of(new Text(recipe).exported());
  }
}
