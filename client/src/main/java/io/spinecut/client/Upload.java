package io.spinecut.client;

import org.jspecify.annotations.Nullable;

/**
 * A new version to store.
 *
 * @param id makes at most one version, however often it is sent; sending it again resumes
 * @param format xml, json or jsonl
 * @param dtd the bytes of an external DTD
 * @param ifVersion store it only if this is still the latest version
 */
public record Upload(
    String id,
    String document,
    String format,
    Source source,
    byte @Nullable [] dtd,
    @Nullable Long ifVersion,
    Parts parts) {

  /** An upload by one connection. */
  public Upload(
      String id,
      String document,
      String format,
      Source source,
      byte @Nullable [] dtd,
      @Nullable Long ifVersion) {
    this(id, document, format, source, dtd, ifVersion, Parts.WHOLE);
  }

  /** An upload under a new ID. */
  public static Upload of(String document, String format, Source source) {
    return new Upload(Ids.next(), document, format, source, null, null);
  }

  public Upload withId(String newId) {
    return new Upload(newId, document, format, source, dtd, ifVersion, parts);
  }

  Upload withSource(Source newSource) {
    return new Upload(id, document, format, newSource, dtd, ifVersion, parts);
  }

  public Upload withParts(Parts newParts) {
    return new Upload(id, document, format, source, dtd, ifVersion, newParts);
  }
}
