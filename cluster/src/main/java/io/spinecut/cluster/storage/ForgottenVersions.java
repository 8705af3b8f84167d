package io.spinecut.cluster.storage;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells which ended uploads the healer keeps for versions that a restored catalog has forgotten.
 */
public final class ForgottenVersions {
  /**
   * @param uploads the ended uploads whose files stay
   * @param sharers the forgotten uploads that are known to name them
   */
  public record Kept(Set<String> uploads, List<String> sharers) {
    public static final Kept NONE = new Kept(Set.of(), List.of());
  }

  private final Peers peers;
  private final UnplacedFiles unplaced;

  public ForgottenVersions(Peers peers) {
    this.peers = peers;
    this.unplaced = new UnplacedFiles(peers);
  }

  /** Whether the catalog has ever been restored. */
  public boolean mayExist() {
    return peers.view().position().epoch() != 0;
  }

  /** The segments that these uploads' manifests name. This surveys every worker. */
  public synchronized Map<String, Set<String>> segmentsSharedBy(Set<String> forgotten) {
    return forgotten.isEmpty() ? Map.of() : unplaced.segmentsSharedBy(forgotten);
  }

  /** After a restore this surveys every worker. */
  public synchronized Kept among(Set<String> ended) {
    if (ended.isEmpty() || !mayExist()) {
      return Kept.NONE;
    }
    Set<String> kept =
        unplaced.lookEverywhere().kept().stream()
            .filter(ended::contains)
            .collect(Collectors.toSet());
    return new Kept(kept, unplaced.sharersOf(kept));
  }
}
