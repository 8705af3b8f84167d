package io.spinecut.cluster.ingest;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.proto.SourceDescription;
import io.spinecut.cluster.storage.Envelope;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.proto.VersionSummary;

/** What a purge leaves of an upload's source and of its version's description. */
public final class Blanks {
  public static final Purge.Blanks ALL =
      Purge.Blanks.newBuilder()
          .setSource(
              ByteString.copyFrom(
                  Envelope.wrap(SourceDescription.newBuilder().setFormat("xml").build())))
          .setInfo(
              ByteString.copyFrom(
                  Envelope.wrap(
                      VersionSummary.newBuilder()
                          .setFormat("xml")
                          .setManifestFile(
                              FileName.of(FileName.Kind.MANIFEST, 0, new byte[1]).toString())
                          .build())))
          .build();

  private Blanks() {}

  public static boolean isBlank(Version version) {
    return version.getInfo().equals(ALL.getInfo());
  }
}
