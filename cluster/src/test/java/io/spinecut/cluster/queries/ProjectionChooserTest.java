package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.VersionInfo;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalDocument;
import io.spinecut.formats.LocalIngest;
import io.spinecut.formats.input.SkippedLines;
import io.spinecut.query.Query;
import io.spinecut.query.projection.Column;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Projection;
import io.spinecut.tree.spine.Manifest;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class ProjectionChooserTest {
  private static boolean isChosen(int revision, byte[] description) {
    var catalog = InProcessCatalog.create(() -> 0, 1, new CatalogState(new MemoryStore())::apply);
    var chooser = new ProjectionChooser(new CatalogView(catalog), _ -> {});
    var origin =
        Origin.newBuilder()
            .setProjectionRevision(revision)
            .setProjection(ByteString.copyFrom(description));
    try (LocalDocument document =
        LocalIngest.inMemory("<d><p k='a'/></d>", IngestOptions.of(Format.XML))) {
      Manifest manifest = document.manifest();
      FileName file = FileName.of(FileName.Kind.MANIFEST, 0, new byte[1]);
      VersionInfo info =
          VersionInfo.of(
              file,
              manifest,
              0,
              OptionalInt.empty(),
              "",
              SkippedLines.NONE,
              Optional.of(origin.build()));
      var entry =
          ProjectionEntry.newBuilder()
              .setSourceVersion(1)
              .setBuild(Version.newBuilder().setInfo(info.toBytes()));
      Query query = Query.parse("count(distinct-values(/d/p/@k))");
      Version version = Version.newBuilder().setNumber(1).build();
      return chooser.match(List.of(entry.build()), query, version, manifest).isPresent();
    }
  }

  private static byte[] description() {
    var definition = new Definition("/d/p", "@k");
    List<Column> columns = List.of(new Column("k", Column.Kind.ATTRIBUTE));
    var part = new Projection.Part(definition.sides().getFirst(), columns, 1);
    return new Projection(definition, true, List.of(part), true, 0).toBytes();
  }

  @Test
  void onlyThisRevisionsBuildsAreRead() {
    assertThat(isChosen(ProjectionChooser.REVISION, description())).isTrue();
    assertThat(isChosen(0, description())).isFalse();
    assertThat(isChosen(ProjectionChooser.REVISION + 1, description())).isFalse();
  }

  @Test
  void aBuildThatCannotBeDecodedFailsNoQuery() {
    assertThat(isChosen(ProjectionChooser.REVISION, new byte[] {99})).isFalse();
  }
}
