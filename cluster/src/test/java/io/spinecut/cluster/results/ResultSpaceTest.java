package io.spinecut.cluster.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.cluster.storage.simulation.SimulatedDisk;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The shares of a disk on which documents leave 4,000 bytes. */
class ResultSpaceTest {
  private final SimulatedDisk disk = new SimulatedDisk();
  private final WorkerStore store = WorkerStore.open(disk, new SplittableRandom(1), 0);
  private ResultSpace space = new ResultSpace(store, Long.MAX_VALUE);

  ResultSpaceTest() {
    disk.freeBytes = 4_000;
  }

  /** Returns the folder of its upload. */
  private String put(String user, int bytes) {
    String upload = ResultSpace.newUpload(user);
    space.requireRoom(upload, bytes);
    return write(upload, bytes);
  }

  private String write(String upload, int bytes) {
    store.write(
        Holdings.target(store.diskId(), Holdings.drafts(upload)),
        FileName.Kind.ROWS,
        0,
        out -> out.write(new byte[bytes]));
    disk.freeBytes -= bytes;
    return "holdings/" + upload + "-drafts";
  }

  private void assertRefused(String user, String whose) {
    SpinecutException refusal = catchThrowableOfType(SpinecutException.class, () -> put(user, 1));
    assertThat(refusal).hasMessageStartingWith(whose);
    assertThat(refusal.code()).isEqualTo("NO_ROOM_FOR_RESULT");
    assertThat(refusal.retryable()).isTrue();
  }

  @Test
  void oneUserHasAQuarterAndAllHaveAHalfEvenAfterARestart() {
    put("ann", 600);
    put("ann", 400);
    assertRefused("ann", "your");
    put("bob", 999);
    space = new ResultSpace(store, Long.MAX_VALUE);
    assertRefused("ann", "your");
    put("cy", 1);
    assertRefused("cy", "all users'");
    assertThat(store.acceptsData()).isTrue();
  }

  @Test
  void buildsHaveHalfOfWhatIsFreeAndAreNobodysResults() {
    String build = ResultSpace.newBuildUpload();
    space.requireRoom(build, 2_000);
    write(build, 2_000);
    assertThat(catchThrowableOfType(SpinecutException.class, () -> space.requireRoom(build, 1)))
        .hasMessageStartingWith("the rows of builds");
    put("ann", 500);
    put("bob", 500);
    assertRefused("cy", "all users'");
  }

  @Test
  void whatTheHealerCopiesInCountsToo() {
    write(ResultSpace.newUpload("ann"), 1_000);
    assertRefused("ann", "your");
  }

  @Test
  void aDeletedResultMakesRoomAtOnce() throws IOException {
    String folder = put("ann", 1_000);
    assertRefused("ann", "your");
    disk.delete(folder + "/" + disk.list(folder).getFirst());
    disk.delete(folder);
    disk.freeBytes += 1_000;
    put("ann", 1_000);
    assertRefused("ann", "your");
  }
}
