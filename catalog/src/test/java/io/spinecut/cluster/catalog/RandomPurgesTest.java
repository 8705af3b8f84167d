package io.spinecut.cluster.catalog;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.USER;
import static io.spinecut.cluster.catalog.Samples.bytes;
import static io.spinecut.cluster.catalog.Samples.placement;
import static org.assertj.core.api.Assertions.assertThat;

import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Purge;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.catalog.state.MemoryStore;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Takes a purge's steps in random orders with all else that can change its document. */
class RandomPurgesTest {
  private static final int STEPS = 300;

  private final CatalogState state = new CatalogState(new MemoryStore());
  private final Catalog catalog = new CatalogClient(state::apply, new Random(1));
  private final Random random = new Random(0);

  /** Every version with each set of files that it has had. */
  private final List<Version> seen = new ArrayList<>();

  /** The files of the versions that the last purge is to erase. */
  private final Set<String> erased = new HashSet<>();

  /** Then no rewrite shares anything, so none may be refused. */
  private boolean isEnding;

  @RepeatedTest(40)
  void itErasesWhatCameBeforeItAndNothingElse(RepetitionInfo run) {
    random.setSeed(run.getCurrentRepetition());
    state.apply(Command.newBuilder().setRaiseFormat(CatalogState.FORMAT).build());
    Samples.registerWorkers(catalog, 3);
    seen.add(Samples.ingest(catalog, "doc"));
    begin();
    for (int step = 0; step < STEPS; step++) {
      try {
        act();
      } catch (SpinecutException refusal) {
        // Any other exception would stop every voter.
      }
    }
    isEnding = true;
    for (int step = 0; step().getStage() != Purge.Stage.ENDED; step++) {
      assertThat(step).isLessThan(STEPS);
    }
  }

  private void act() {
    Version any = seen.get(random.nextInt(Math.max(0, seen.size() - 6), seen.size()));
    switch (random.nextInt(20)) {
      case 0 -> begin();
      case 1 -> seen.add(Samples.ingest(catalog, "doc"));
      case 2 -> catalog.setRetention("doc", random.nextInt(3));
      case 3 -> catalog.removeVersion("doc", any.getNumber());
      case 4 -> catalog.hold(any, LEASE);
      case 5 -> compact(any);
      case 6 -> rewrite(any);
      case 7, 8, 9, 10, 11, 12 -> append();
      default -> step();
    }
  }

  private void begin() {
    long kept = Samples.beginPurge(catalog, "doc").getKeptVersion();
    seen.stream().filter(it -> it.getNumber() != kept).forEach(it -> erased.add(it.getUploadId()));
  }

  private Purge step() {
    List<Long> before = listed().stream().map(Version::getNumber).toList();
    var step = Command.OnPurge.newBuilder().setDocument("doc");
    Purge purge = catalog.purge(step.build());
    if (purge.hasNext()) {
      rewrite(purge.getNext());
    } else if (purge.getStage() == Purge.Stage.FILES) {
      catalog.purge(step.setFilesGone(purge.getRevision()).build());
    } else if (purge.getStage() == Purge.Stage.ENDED) {
      assertThat(erased).allMatch(id -> catalog.placement(id).isEmpty());
    }
    assertThat(listed()).extracting(Version::getNumber).isEqualTo(before);
    for (Version version : listed()) {
      for (String id : filesOf(version.getUploadId()).toList()) {
        assertThat(catalog.placement(id)).isPresent();
        assertThat(catalog.upload(id).orElseThrow().getVersion().getInfo())
            .isNotEqualTo(bytes("none"));
      }
    }
    return purge;
  }

  private void rewrite(Version version) {
    List<String> shareable =
        seen.stream()
            .map(Version::getUploadId)
            .filter(id -> Conventions.isPurged(id) && catalog.placement(id).isPresent())
            .toList();
    boolean isInPart =
        !isEnding
            && random.nextBoolean()
            && !shareable.isEmpty()
            && Conventions.purgedInPart(version.getUploadId()).isPresent();
    seen.add(
        isInPart
            ? Samples.rewriteInPart(
                catalog, version, shareable.get(random.nextInt(shareable.size())))
            : Samples.rewriteForPurge(catalog, version));
  }

  private void append() {
    String base = catalog.resolve("doc", 0, Duration.ZERO).getUploadId();
    String id =
        catalog.beginUpload(USER, "doc", "", OptionalLong.empty(), bytes(""), LEASE).getId();
    var sharing =
        new Catalog.Sharing(base, filesOf(base).filter(_ -> random.nextInt(4) > 0).toList());
    seen.add(catalog.commit(id, 1, appended().build(), bytes("appended"), sharing));
  }

  private void compact(Version version) {
    String old = version.getUploadId();
    if (catalog.placement(old).filter(Placement::getAppended).isPresent()) {
      for (String id : Conventions.compactions(old).stream().limit(1).toList()) {
        Placement files = appended().setUploadId(id).build();
        seen.add(catalog.convert(old, files, bytes("compact"), filesOf(old).toList()));
      }
    }
  }

  private static Placement.Builder appended() {
    return placement().toBuilder().setAppended(true);
  }

  private Stream<String> filesOf(String upload) {
    return Stream.concat(Stream.of(upload), catalog.sharedBy(upload).stream());
  }

  private List<Version> listed() {
    return catalog.documents().isEmpty() ? List.of() : catalog.versions("doc");
  }
}
