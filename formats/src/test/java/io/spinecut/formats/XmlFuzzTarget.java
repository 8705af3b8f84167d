package io.spinecut.formats;

/** A Jazzer target. docs/internals/extending.md says how to run it. */
public final class XmlFuzzTarget {
  private XmlFuzzTarget() {}

  public static void fuzzerTestOneInput(byte[] source) {
    TokenizerProperties.check(source, Format.XML);
  }
}
