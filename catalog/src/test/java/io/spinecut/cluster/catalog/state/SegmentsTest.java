package io.spinecut.cluster.catalog.state;

import static io.spinecut.cluster.catalog.Samples.LEASE;
import static io.spinecut.cluster.catalog.Samples.assertRefused;
import static io.spinecut.cluster.catalog.Samples.begin;
import static io.spinecut.cluster.catalog.Samples.group;
import static io.spinecut.cluster.catalog.Samples.ingest;
import static io.spinecut.cluster.catalog.Samples.placement;
import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.Samples;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.proto.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentsTest {
  private long now;
  private int commands;
  private final Catalog catalog =
      InProcessCatalog.create(() -> {
        commands++;
        return now;
      });

  @BeforeEach
  void addWorkers() {
    registerWorkers(catalog, 3);
  }

  @Test
  void anAppendNeedsTheLatestBaseAndNamesOnlyWhatThatKeeps() {
    String first = ingest(catalog, "doc").getUploadId();
    String second = append(first, List.of()).getUploadId();
    assertRefused("BASE_CHANGED", () -> append(first, List.of(first)));
    assertRefused("BAD_PLACEMENT", () -> append(second, List.of(first)));
    assertRefused("BAD_PLACEMENT", () -> append(second, List.of(second, second)));
    catalog.removeDocument("doc");
    assertRefused("BASE_CHANGED", () -> append(second, List.of(second)));
  }

  @Test
  void aFirstAppendNeedsADocumentWithoutAVersion() {
    assertThat(append(Conventions.NO_BASE, List.of()).getNumber()).isEqualTo(1);
    assertRefused("BASE_CHANGED", () -> append(Conventions.NO_BASE, List.of()));
    catalog.removeDocument("doc");
    assertThat(append(Conventions.NO_BASE, List.of()).getNumber()).isEqualTo(2);
  }

  @Test
  void joinedAppendsCommitAllAtOnceOrNotAtAll() {
    ingest(catalog, "doc");
    String a = open("doc", "a", OptionalLong.empty()).getId();
    String b = open("doc", "b", OptionalLong.empty()).getId();
    String conditional = open("doc", "c", OptionalLong.of(1)).getId();
    String foreign = open("other", "d", OptionalLong.empty()).getId();
    for (String misfit : List.of(a, conditional, foreign, "unknown")) {
      assertRefused("UPLOAD_CLOSED", () -> commitJoining(a, misfit));
      assertThat(catalog.upload(a).orElseThrow().getState()).isEqualTo(Upload.State.OPEN);
    }

    Version version = commitJoining(a, b);
    assertThat(version.getNumber()).isEqualTo(2);
    for (String key : List.of("a", "b")) {
      Upload repeated = open("doc", key, OptionalLong.empty());
      assertThat(repeated.getVersion().getUploadId()).isEqualTo(version.getUploadId());
      assertThat(repeated.getVersion().getNumber()).isEqualTo(2);
      assertThat(repeated.getVersion().getInfo().toStringUtf8()).isEqualTo(repeated.getId());
    }
    assertRefused("UPLOAD_CLOSED", () -> commitJoining(b));
    catalog.removeVersion("doc", 2);
    assertRefused("UPLOAD_CLOSED", () -> open("doc", "a", OptionalLong.empty()));
  }

  private Upload open(String document, String key, OptionalLong ifMatch) {
    return catalog.beginUpload(
        "ada", document, key, ifMatch, ByteString.EMPTY, Duration.ofHours(1));
  }

  private Version commitJoining(String... ids) {
    String base = catalog.resolve("doc", 0, Duration.ZERO).getUploadId();
    List<Command.Joined> joined =
        Stream.of(ids)
            .map(id ->
                Command.Joined.newBuilder()
                    .setUploadId(id)
                    .setInfo(ByteString.copyFromUtf8(id))
                    .build())
            .toList();
    Upload batch = open("doc", "", OptionalLong.empty());
    return catalog.commit(
        batch.getId(),
        batch.getAttempt(),
        Placement.newBuilder().addGroups(group(1L, 2L, 3L)).build(),
        ByteString.EMPTY,
        new Catalog.Sharing(base, List.of(base), joined));
  }

  @Test
  void aLostSegmentIsTracedToEveryVersionThatNamesIt() {
    String first = ingest(catalog, "doc").getUploadId();
    String second = append(first, List.of(first)).getUploadId();
    String third = append(second, List.of(first)).getUploadId();
    append(third, List.of(third));
    catalog.removeVersion("doc", 1);
    assertThat(
            new CatalogView(catalog).versionsOf(Set.of(first), _ -> true).map(Version::getNumber))
        .containsExactly(2L, 3L);
  }

  @Test
  void tracingManyLostSegmentsAsksOnceAboutEachSegmentAndVersion() {
    List<String> uploads = new ArrayList<>(List.of(ingest(catalog, "doc").getUploadId()));
    while (uploads.size() < 100) {
      uploads.add(append(uploads.getLast(), List.of(uploads.getLast())).getUploadId());
    }
    var view = new CatalogView(catalog);
    Set<String> older = Set.copyOf(uploads.subList(0, 50));
    commands = 0;

    assertThat(view.versionsOf(older, _ -> true).toList()).hasSize(51);
    assertThat(commands).isBetween(50, 50 + 100);

    commands = 0;
    assertThat(view.versionsOf(Set.copyOf(uploads), _ -> true).limit(10).toList()).hasSize(10);
    assertThat(commands).isLessThan(15);
    assertThat(view.versionsOf(older, "other"::equals).toList()).isEmpty();
  }

  @Test
  void anAppendIsRefusedWhileASegmentThatItSharesIsShortOfCopies() {
    String first = ingest(catalog, "doc").getUploadId();
    catalog.register(Samples.worker(4));
    catalog.setMemberState("w1", 1, Member.State.DEAD);
    String id = begin(catalog, "doc", "").getId();
    var sharing = new Catalog.Sharing(first, List.of(first));

    assertRefused(
        "PLACEMENT_STALE", () -> catalog.commit(id, 1, on(2L, 3L, 4L), ByteString.EMPTY, sharing));

    catalog.setMemberState("w1", 1, Member.State.ACTIVE);
    assertThat(catalog.commit(id, 1, on(2L, 3L, 4L), ByteString.EMPTY, sharing).getNumber())
        .isEqualTo(2);
  }

  @Test
  void withoutARestoreAVersionSwitchesOnlyToThreeCopiesThatStay() {
    String first = ingest(catalog, "doc").getUploadId();

    assertRefused("PLACEMENT_STALE", () -> catalog.convert(first, on(1L, 2L), ByteString.EMPTY));
    catalog.setMemberState("w3", 3, Member.State.DRAINING);
    assertRefused(
        "PLACEMENT_STALE", () -> catalog.convert(first, on(1L, 2L, 3L), ByteString.EMPTY));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void noRestoredVersionSwitchesToNewFilesOnADrainingWorker(int format) {
    var state = new CatalogState(new MemoryStore());
    Catalog restored =
        InProcessCatalog.create(
            () -> now,
            1,
            it ->
                it.hasRaiseFormat()
                    ? state.apply(it.toBuilder().setRaiseFormat(format).build())
                    : state.read(it).orElseGet(() -> state.apply(it)));
    registerWorkers(restored, 3);
    String first = ingest(restored, "doc").getUploadId();
    state.markRestored();
    restored.setMemberState("w3", 3, Member.State.DRAINING);

    assertRefused(
        "PLACEMENT_STALE", () -> restored.convert(first, on(1L, 2L, 3L), ByteString.EMPTY));
  }

  private static Placement on(Long... disks) {
    return Placement.newBuilder().addGroups(Group.newBuilder().addAllDisks(List.of(disks))).build();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void filesStayJustAsLongAsAListedOrHeldVersionNamesThem(long seed) {
    var random = new SplittableRandom(seed);
    Map<String, List<String>> named = new HashMap<>();
    Map<String, Long> heldUntil = new HashMap<>();
    for (int step = 0; step < 300; step++) {
      List<Version> listed = listed();
      Version any =
          listed.isEmpty()
              ? Version.getDefaultInstance()
              : listed.get(random.nextInt(listed.size()));
      switch (listed.isEmpty() ? 0 : random.nextInt(24)) {
        case 0 -> named.computeIfAbsent(ingest(catalog, "doc").getUploadId(), List::of);
        case 1 -> catalog.removeDocument("doc");
        case 2 -> catalog.setRetention("doc", random.nextInt(4));
        case 3, 4, 5, 6 -> catalog.removeVersion("doc", any.getNumber());
        case 7, 8, 9 ->
            heldUntil.put(
                catalog.resolve("doc", any.getNumber(), LEASE).getUploadId(),
                now + LEASE.toMillis());
        case 10, 11, 12 -> now += LEASE.toMillis() * 2 / 3;
        default -> {
          String base = listed.getLast().getUploadId();
          List<String> kept = new ArrayList<>(named.get(base));
          kept.removeIf(_ -> random.nextInt(4) == 0);
          String id = append(base, kept).getUploadId();
          kept.add(id);
          named.put(id, kept);
        }
      }
      heldUntil.values().removeIf(end -> end <= now);
      Set<String> needed =
          Stream.concat(listed().stream().map(Version::getUploadId), heldUntil.keySet().stream())
              .flatMap(id -> named.getOrDefault(id, List.of()).stream())
              .collect(Collectors.toSet());
      for (String id : named.keySet()) {
        boolean deleted = catalog.uploadStates(List.of(id)).contains(Upload.State.DELETED);
        assertThat(needed.contains(id))
            .as("step " + step)
            .isEqualTo(!deleted)
            .isEqualTo(catalog.placement(id).isPresent());
      }
    }
  }

  private List<Version> listed() {
    return catalog.documents().isEmpty() ? List.of() : catalog.versions("doc");
  }

  private Version append(String base, List<String> shared) {
    return catalog.commit(
        begin(catalog, "doc", "").getId(),
        1,
        placement(),
        ByteString.EMPTY,
        new Catalog.Sharing(base, shared));
  }
}
