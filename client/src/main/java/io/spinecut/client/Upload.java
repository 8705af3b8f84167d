package io.spinecut.client;

import org.jspecify.annotations.Nullable;

/**
 * A new version to store.
 *
 * @param id makes at most one version, however often it is sent; sending it again resumes
 * @param format xml, json, jsonl, csv or parquet
 * @param dtd the bytes of an external DTD
 * @param ifVersion store it only if this is still the latest version
 * @param skipBadLines leave out malformed lines of JSON Lines or CSV, and report them
 * @param under null unless it is appended to the latest version: the query that selects its target,
 *     or empty for the root
 * @param dropRootAttributes let an XML root that is left out take its attributes with it
 */
public record Upload(
    String id,
    String document,
    String format,
    Source source,
    byte @Nullable [] dtd,
    @Nullable Long ifVersion,
    Parts parts,
    boolean skipBadLines,
    @Nullable String under,
    CsvOptions csv,
    boolean dropRootAttributes) {

  public Upload(
      String id,
      String document,
      String format,
      Source source,
      byte @Nullable [] dtd,
      @Nullable Long ifVersion,
      Parts parts,
      boolean skipBadLines,
      @Nullable String under,
      CsvOptions csv,
      boolean dropRootAttributes) {
    this.id = id;
    this.document = document;
    this.format = format;
    this.source = isTable(format) ? FormSource.ifPartitioned(source) : source;
    this.dtd = dtd;
    this.ifVersion = ifVersion;
    this.parts = parts;
    this.skipBadLines = skipBadLines;
    this.under = under;
    this.csv = csv;
    this.dropRootAttributes = dropRootAttributes;
  }

  /** An upload that a malformed line refuses. */
  public Upload(
      String id,
      String document,
      String format,
      Source source,
      byte @Nullable [] dtd,
      @Nullable Long ifVersion,
      Parts parts) {
    this(id, document, format, source, dtd, ifVersion, parts, false, null, CsvOptions.NONE, false);
  }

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
    return new Upload(
        newId,
        document,
        format,
        source,
        dtd,
        ifVersion,
        parts,
        skipBadLines,
        under,
        csv,
        dropRootAttributes);
  }

  public Upload skippingBadLines() {
    return new Upload(
        id, document, format, source, dtd, ifVersion, parts, true, under, csv, dropRootAttributes);
  }

  public Upload withCsv(CsvOptions options) {
    return new Upload(
        id,
        document,
        format,
        source,
        dtd,
        ifVersion,
        parts,
        skipBadLines,
        under,
        options,
        dropRootAttributes);
  }

  /**
   * Without this, an append or a later source is refused if its root's attributes would be lost.
   */
  public Upload droppingRootAttributes() {
    return new Upload(
        id, document, format, source, dtd, ifVersion, parts, skipBadLines, under, csv, true);
  }

  /** Adds the children or items of the source's root to the root of the latest version. */
  public Upload appending() {
    return new Upload(
        id,
        document,
        format,
        source,
        dtd,
        ifVersion,
        parts,
        skipBadLines,
        "",
        csv,
        dropRootAttributes);
  }

  /** The same for the one element or array that the query selects there. */
  public Upload appendingUnder(String query) {
    if (query.isEmpty()) {
      throw new IllegalArgumentException("the query that selects the target is empty");
    }
    return new Upload(
        id,
        document,
        format,
        source,
        dtd,
        ifVersion,
        parts,
        skipBadLines,
        query,
        csv,
        dropRootAttributes);
  }

  /** Whether the cluster makes another text of it, in which the source's offsets mean nothing. */
  boolean isConverted() {
    return skipBadLines || !csv.isEmpty() || source instanceof FormSource || isTable(format);
  }

  String storedFormat() {
    return isTable(format) ? "jsonl" : format;
  }

  private static boolean isTable(String format) {
    return format.equalsIgnoreCase("csv") || format.equalsIgnoreCase("parquet");
  }

  Upload withSource(Source newSource) {
    return new Upload(
        id,
        document,
        format,
        newSource,
        dtd,
        ifVersion,
        parts,
        skipBadLines,
        under,
        csv,
        dropRootAttributes);
  }

  public Upload withParts(Parts newParts) {
    return new Upload(
        id,
        document,
        format,
        source,
        dtd,
        ifVersion,
        newParts,
        skipBadLines,
        under,
        csv,
        dropRootAttributes);
  }
}
