package io.spinecut.formats;

/** A Jazzer target. docs/internals/extending.md says how to run it. */
public final class JsonFuzzTarget {
  private JsonFuzzTarget() {}

  public static void fuzzerTestOneInput(byte[] source) {
    TokenizerProperties.check(source, Format.JSON);
    TokenizerProperties.check(source, Format.JSONL);
  }
}
