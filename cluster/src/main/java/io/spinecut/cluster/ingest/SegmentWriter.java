package io.spinecut.cluster.ingest;

import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.ingest.proto.Product;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Places files that are already sealed, such as those of a backup, as an open upload's. */
public final class SegmentWriter {
  private static final int GROUPS_PER_WORKER = 8;
  private static final int FILES_PER_CORE = 3;

  /** Gets a file onto one worker. */
  public interface Loader {
    void load(FileName file, Member worker, Target target);
  }

  private record Pile(Holding holding, List<Long> team, List<FileName> files, Set<Long> holders) {}

  private final Peers peers;
  private final Roster roster;
  private final NewFiles newFiles;

  public SegmentWriter(Peers peers) {
    this.peers = peers;
    this.roster = new Roster(peers);
    this.newFiles = new NewFiles(peers, roster);
  }

  /** How many groups so many chunks should have on the present workers. */
  public int groupsFor(int chunks) {
    return Math.max(1, Math.min(chunks, GROUPS_PER_WORKER * roster.workers().size()));
  }

  /** How many files keep the workers busy. */
  public int width() {
    return FILES_PER_CORE * Math.max(1, Roster.cores(roster.workers()));
  }

  /**
   * Brings each file to three machines. Those that an earlier call has left are not loaded again.
   *
   * @param groups the same in every call for this upload
   * @param done hears of each file once
   */
  public Written write(
      String upload,
      int groups,
      FileName manifest,
      List<FileName> chunks,
      Loader loader,
      Consumer<FileName> done) {
    Dealer dealer = newFiles.persist(() -> new Dealer(upload, roster.workers()));
    List<Pile> piles = new ArrayList<>();
    for (int group = 0; group < groups; group++) {
      List<Long> team = Roster.disks(dealer.group(group));
      piles.add(
          new Pile(
              Holdings.of(upload, group, 0), team, new ArrayList<>(), new CopyOnWriteArraySet<>()));
    }
    piles.getFirst().files.add(manifest);
    int numbers = Math.toIntExact(chunks.stream().mapToLong(FileName::number).max().orElse(-1) + 1);
    int[] chunkGroups = new int[numbers];
    for (int at = 0; at < chunks.size(); at++) {
      piles.get(at % groups).files.add(chunks.get(at));
      chunkGroups[(int) chunks.get(at).number()] = at % groups;
    }
    Set<FileName> found = new HashSet<>();
    peers.concurrency().map(piles, width(), this::find).forEach(found::addAll);
    List<FileName> files = new ArrayList<>(List.of(manifest));
    files.addAll(chunks);
    peers
        .concurrency()
        .map(
            IntStream.range(0, files.size()).boxed().toList(),
            width(),
            at -> {
              FileName file = files.get(at);
              if (!found.contains(file)) {
                store(piles.get(Math.max(0, at - 1) % groups), file, loader);
              }
              done.accept(file);
              return file;
            });
    return new Written(upload, piles, Arrays.stream(chunkGroups).boxed().toList());
  }

  private List<FileName> find(Pile pile) {
    List<FileName> found = new ArrayList<>();
    for (long disk : pile.team) {
      Member worker = peers.view().holder(disk).orElse(null);
      if (worker != null && !roster.suspects().contains(worker)) {
        try {
          if (found.addAll(peers.storage(worker).list(pile.holding))) {
            pile.holders.add(disk);
          }
        } catch (SpinecutException unreachable) {
          roster.suspects().add(worker);
        }
      }
    }
    return found;
  }

  private void store(Pile pile, FileName file, Loader loader) {
    NewFiles.Maker maker =
        (worker, target) -> {
          loader.load(file, worker, target);
          return Product.newBuilder().setFile(file.toString()).build();
        };
    pile.holders.addAll(newFiles.store(pile.team, pile.holding, maker).disks());
  }

  /** An upload's files, once all are on the workers. */
  public final class Written {
    private final String upload;
    private final List<Pile> piles;
    private final List<Integer> chunkGroups;

    private Written(String upload, List<Pile> piles, List<Integer> chunkGroups) {
      this.upload = upload;
      this.piles = piles;
      this.chunkGroups = chunkGroups;
    }

    /** Confirms every copy afresh, and says where they are. */
    public Placement.Builder confirm() {
      return Placement.newBuilder()
          .setUploadId(upload)
          .addAllGroups(peers.concurrency().map(piles, width(), this::confirm))
          .addAllChunkGroups(chunkGroups);
    }

    private Group confirm(Pile pile) {
      List<Member> holders =
          newFiles.confirm(List.copyOf(pile.holders), pile.holding, pile.files, List.of());
      pile.holders.addAll(Roster.disks(holders));
      return Groups.of(holders, pile.files, 0);
    }
  }
}
