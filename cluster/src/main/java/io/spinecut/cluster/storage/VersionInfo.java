package io.spinecut.cluster.storage;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.cluster.storage.proto.Skipped;
import io.spinecut.cluster.storage.proto.VersionSummary;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.tree.ColumnType;
import io.spinecut.tree.spine.Manifest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * What the catalog knows of a version, without its manifest.
 *
 * @param baseBytes how many of the source bytes an append has from its base. The checksum, the
 *     digest and the skipped lines are of the rest
 * @param sourceDigest empty if it is unknown
 * @param origin present if it was made from another document
 */
public record VersionInfo(
    FileName manifestFile,
    String format,
    long nodes,
    long depth,
    int chunks,
    long sourceBytes,
    long storedBytes,
    long baseBytes,
    OptionalInt sourceChecksum,
    String sourceDigest,
    SkippedLines skipped,
    Optional<Origin> origin) {

  /** The catalog keeps a version's record for good, so the names in it are bounded. */
  private static final int MOST_COLUMN_CHARS = 8_192;

  public static VersionInfo of(FileName manifestFile, Manifest manifest) {
    return of(
        manifestFile, manifest, 0, OptionalInt.empty(), "", SkippedLines.NONE, Optional.empty());
  }

  public static VersionInfo of(
      FileName manifestFile,
      Manifest manifest,
      long baseBytes,
      OptionalInt sourceChecksum,
      String sourceDigest,
      SkippedLines skipped,
      Optional<Origin> origin) {
    return new VersionInfo(
        manifestFile,
        manifest.format(),
        manifest.nodes(),
        manifest.depth(),
        manifest.chunkCount(),
        manifest.sourceBytes(),
        manifest.storedBytes(),
        baseBytes,
        sourceChecksum,
        sourceDigest,
        skipped,
        origin);
  }

  public static VersionInfo of(Version version) {
    VersionSummary summary =
        Envelope.unwrap(version.getInfo().toByteArray(), VersionSummary.parser());
    return new VersionInfo(
        FileName.parse(summary.getManifestFile()),
        summary.getFormat(),
        summary.getNodes(),
        summary.getDepth(),
        summary.getChunks(),
        summary.getSourceBytes(),
        summary.getStoredBytes(),
        summary.getBaseBytes(),
        summary.hasSourceChecksum()
            ? OptionalInt.of(summary.getSourceChecksum())
            : OptionalInt.empty(),
        summary.getSourceDigest(),
        skipped(summary.getSkipped()).withTypes(types(summary)),
        summary.hasOrigin() ? Optional.of(summary.getOrigin()) : Optional.empty());
  }

  private static SkippedLines skipped(Skipped stored) {
    return new SkippedLines(
        stored.getCount(),
        stored.getFirstList().stream()
            .map(it -> new SkippedLines.Line(it.getSource(), it.getLine()))
            .toList(),
        stored.getCause());
  }

  private static Map<String, ColumnType> types(VersionSummary summary) {
    Map<String, ColumnType> types = new LinkedHashMap<>();
    summary.getColumnsList().forEach(it -> types.put(it.getName(), ColumnType.parse(it.getType())));
    return types;
  }

  /** The length of the source that its own upload brought. */
  public long uploadedBytes() {
    return sourceBytes - baseBytes;
  }

  /** What {@code Catalog.commit} takes. */
  public ByteString toBytes() {
    VersionSummary.Builder summary =
        VersionSummary.newBuilder()
            .setManifestFile(manifestFile.toString())
            .setFormat(format)
            .setNodes(nodes)
            .setDepth(depth)
            .setChunks(chunks)
            .setSourceBytes(sourceBytes)
            .setStoredBytes(storedBytes)
            .setBaseBytes(baseBytes)
            .setSourceDigest(sourceDigest);
    sourceChecksum.ifPresent(summary::setSourceChecksum);
    origin.ifPresent(summary::setOrigin);
    if (skipped.count() > 0) {
      Skipped.Builder stored = summary.getSkippedBuilder();
      stored.setCount(skipped.count()).setCause(skipped.cause());
      skipped
          .first()
          .forEach(it -> stored.addFirstBuilder().setSource(it.source()).setLine(it.line()));
    }
    Map<String, ColumnType> types = skipped.types();
    if (baseBytes > 0
        && types.keySet().stream().mapToInt(String::length).sum() <= MOST_COLUMN_CHARS) {
      types.forEach(
          (name, type) -> summary.addColumnsBuilder().setName(name).setType(type.toString()));
    }
    return ByteString.copyFrom(Envelope.wrap(summary.build()));
  }
}
