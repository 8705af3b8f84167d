package io.spinecut.query.exchange;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One worker's part in exchanges: its name as a holder, its runs, and its way to the others'. */
public record Site(String name, RunStore runs, Peers peers) {
  /** The other holders. */
  @FunctionalInterface
  public interface Peers {
    /**
     * What {@link RunStore#serve} gives on a holder. It fails with {@link LostInput#unreachable} if
     * that is out of reach, or shows no sign of life for so long. Cancelling it ends the call.
     */
    CompletableFuture<byte[]> fetch(String address, byte[] request, Duration patience);

    /** Whether what a holder sends crosses no network. */
    default boolean isOnThisHost(String address) {
      return false;
    }
  }

  /** The only worker, whose runs spill into the temporary folder. */
  public static Site alone(long memoryBytes) {
    Path folder = Path.of(System.getProperty("java.io.tmpdir"));
    return alone(new RunStore(folder, memoryBytes, () -> Long.MAX_VALUE));
  }

  public static Site alone(RunStore runs) {
    return new Site(
        "",
        runs,
        (holder, _, _) -> CompletableFuture.failedFuture(LostInput.error(holder + " is unknown")));
  }
}
