package io.spinecut.bench.scale;

import com.google.protobuf.InvalidProtocolBufferException;
import com.sun.management.ThreadMXBean;
import io.spinecut.cluster.catalog.proto.Group;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Fingerprints;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Healer;
import io.spinecut.cluster.storage.Health;
import io.spinecut.cluster.storage.Manifests;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.StorageService;
import io.spinecut.cluster.storage.StorageSettings;
import io.spinecut.cluster.storage.proto.FillRequest;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import io.spinecut.cluster.storage.proto.Target;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The real healer on one thread, over workers whose disks are lists of digests. */
final class HealerTrial implements Concurrency {
  /** What a pass cost its coordinator and the catalog's state machine. */
  record Cost(long cpuNanos, long allocatedBytes, long receivedBytes, int fills) {}

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final Archive archive;
  private final byte[] manifest;
  private final Map<String, ListedDisk> disks = new HashMap<>();
  private final Healer healer;
  private long workersNanos;
  private long workersBytes;
  private long receivedBytes;
  private int fills;

  /** Every version in the archive must have the same manifest. */
  HealerTrial(Archive archive) {
    this.archive = archive;
    manifest = archive.entries().getFirst().manifest().toBytes();
    for (Placement placement : archive.view().placements()) {
      for (int index = 0; index < placement.getGroupsCount(); index++) {
        Group group = placement.getGroups(index);
        for (Member worker : Groups.holders(archive.view(), group)) {
          Holding holding = Groups.holding(placement, index, worker.getDiskId());
          diskAt(worker.getAddress()).digests.put(holding, group.getDigest());
        }
      }
    }
    var settings = StorageSettings.fromSystemProperties();
    var peers = new Peers(archive.catalog(), archive.view(), this::diskAt, this, settings);
    healer = new Healer("bench", peers, new Manifests(archive.view(), this::diskAt, this));
  }

  /** Lets the healer even out what the ingests dealt. */
  void settle() {
    boolean busy = true;
    while (busy) {
      busy = healer.pass();
    }
  }

  void lose(Member worker) {
    archive.catalog().removeMember(worker.getId());
  }

  void callDead(Member worker) {
    archive.catalog().setMemberState(worker.getId(), worker.getDiskId(), Member.State.DEAD);
  }

  long chunksAtRisk() {
    archive.view().refresh();
    return Health.of(archive.view(), _ -> true).underReplicated();
  }

  Cost pass() {
    workersNanos = workersBytes = receivedBytes = fills = 0;
    long nanos = threads.getCurrentThreadCpuTime();
    long bytes = threads.getCurrentThreadAllocatedBytes();
    healer.pass();
    return new Cost(
        threads.getCurrentThreadCpuTime() - nanos - workersNanos,
        threads.getCurrentThreadAllocatedBytes() - bytes - workersBytes,
        receivedBytes,
        fills);
  }

  @Override
  public <T> Pending<T> fork(Supplier<T> work) {
    T result = work.get();
    return new Pending<>() {
      @Override
      public boolean isDone() {
        return true;
      }

      @Override
      public T join() {
        return result;
      }
    };
  }

  @Override
  public void sleep(Duration time) {}

  @Override
  public long nanoTime() {
    return 0;
  }

  private ListedDisk diskAt(String address) {
    return disks.computeIfAbsent(
        address,
        _ ->
            new ListedDisk(
                archive.view().members().stream()
                    .filter(member -> member.getAddress().equals(address))
                    .findFirst()
                    .orElseThrow()
                    .getDiskId()));
  }

  private final class ListedDisk implements StorageService {
    private final long id;
    private final Map<Holding, Long> digests = new HashMap<>();

    ListedDisk(long id) {
      this.id = id;
    }

    @Override
    public Inventory inventory(InventoryRequest request) {
      long nanos = threads.getCurrentThreadCpuTime();
      long bytes = threads.getCurrentThreadAllocatedBytes();
      Inventory.Builder all = Inventory.newBuilder().setDisk(id).setAcceptsData(true);
      digests.forEach(
          (holding, digest) -> all.addEntriesBuilder().setHolding(holding).setDigest(digest));
      byte[] reply = Fingerprints.abridge(all.build(), request).toByteArray();
      workersNanos += threads.getCurrentThreadCpuTime() - nanos;
      workersBytes += threads.getCurrentThreadAllocatedBytes() - bytes;
      receivedBytes += reply.length;
      try {
        return Inventory.parseFrom(reply);
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
    public byte[] read(Holding holding, FileName file, long offset) {
      int end = (int) Math.min(manifest.length, offset + BLOCK_BYTES);
      receivedBytes += end - offset;
      return Arrays.copyOfRange(manifest, (int) offset, end);
    }

    @Override
    public void fill(FillRequest request) {
      fills++;
      List<FileName> files = request.getFilesList().stream().map(FileName::parse).toList();
      digests.put(request.getTarget().getHolding(), FileName.digest(files));
    }

    @Override
    public void drop(List<Target> targets) {
      targets.forEach(target -> digests.remove(target.getHolding()));
    }

    @Override
    public void check(Holding holding, FileName file) {
      throw new UnsupportedOperationException("No copy here is corrupt");
    }

    @Override
    public void write(Target target, FileName file, byte[] content) {
      throw new UnsupportedOperationException("A healer writes nothing itself");
    }

    @Override
    public List<FileName> list(Holding holding) {
      throw new UnsupportedOperationException("A healer takes inventories");
    }
  }
}
