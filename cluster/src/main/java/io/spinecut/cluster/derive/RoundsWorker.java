package io.spinecut.cluster.derive;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.ingest.IngestEndpoint;
import io.spinecut.cluster.ingest.IngestWorker;
import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.Scatter;
import io.spinecut.cluster.rounds.SortedRows;
import io.spinecut.cluster.rounds.proto.Input;
import io.spinecut.cluster.rounds.proto.Report;
import io.spinecut.cluster.rounds.proto.RoundsGrpc;
import io.spinecut.cluster.rounds.proto.Task;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.scheduler.RightOfWay;
import io.spinecut.formats.Passage;
import io.spinecut.results.store.KeyRange;
import io.spinecut.results.store.Merge;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.memory.Heap;
import io.spinecut.tree.splice.Edits;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * A worker's part in rounds. A task fetches its inputs, computes, and stores its outputs. It shares
 * the memory and the threads of ingests, and so gives way to queries.
 */
public final class RoundsWorker extends RoundsGrpc.RoundsImplBase {
  /** A task's tables and outputs take about so many times its input. */
  private static final int GROWTH = 3;

  private final IngestWorker ingest;
  private final TaskMemory memory;
  private final IngestWorker.Compute compute;
  private final RightOfWay rightOfWay;
  private final Shelf.Opener opener;
  private final Cache<Long, ByteString> sharedAddresses =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(16).build();

  public RoundsWorker(
      IngestWorker ingest,
      IngestEndpoint memory,
      IngestWorker.Compute compute,
      RightOfWay rightOfWay,
      Shelf.Opener opener) {
    this.rightOfWay = rightOfWay;
    this.ingest = ingest;
    this.memory = new TaskMemory(memory::within, Heap::blame);
    this.compute = compute;
    this.opener = opener;
  }

  @Override
  public void perform(Task task, StreamObserver<Report> reply) {
    Replies.unary(reply, () -> perform(task));
  }

  private Report perform(Task task) {
    ByteString shared =
        task.getSharedAddress().isEmpty()
            ? sharedAddresses.getIfPresent(task.getSharedAddressId())
            : sharedAddresses.get(task.getSharedAddressId(), _ -> task.getSharedAddress());
    if (shared == null) {
      return Report.newBuilder().setLacksAddress(true).build();
    }
    Shelf.Opener shelves =
        own ->
            new PausingShelf(
                opener.open(ByteString.copyFrom(own).concat(shared).toByteArray()),
                rightOfWay::giveWay);
    noteIfUrgent(task);
    long bytes = task.getInputsList().stream().mapToLong(Input::getBytes).sum();
    if (task.hasEdit()) {
      return memory.run(
          GROWTH * bytes + IngestEndpoint.bytesFor(task.getEdit()), () -> edit(task, shelves));
    }
    return memory.run(GROWTH * bytes, () -> perform(task, shelves));
  }

  private Report perform(Task task, Shelf.Opener shelves) {
    return switch (task.getStepCase()) {
      case MERGE -> merge(task.getInputs(0), shelves);
      case PROJECT -> project(task, shelves);
      default -> task.hasDrafting() ? draft(task, spell(task, shelves)) : scatter(task, shelves);
    };
  }

  private void noteIfUrgent(Task task) {
    if (task.getUrgent()) {
      rightOfWay.noteBuild();
    }
  }

  private Report merge(Input input, Shelf.Opener shelves) {
    Merge merge = SortedRows.fetchMerge(input, shelves);
    return SortedRows.deliver(compute(() -> merge.runInMemory(compute::giveWay)), input, shelves);
  }

  private Report project(Task task, Shelf.Opener shelves) {
    Projecting.Spelled slice = spellGroups(task, shelves);
    Report drafted = draft(task, slice.text());
    // The draft has yet to be copied and sealed.
    noteIfUrgent(task);
    return drafted.toBuilder().setFindings(slice.findings()).build();
  }

  private Projecting.Spelled spellGroups(Task task, Shelf.Opener shelves) {
    KeyRange rows = SortedRows.fetchRange(task.getInputs(0), shelves);
    return compute(
        () -> Projecting.spell(task.getProject(), task.getDrafting(), rows, compute::giveWay));
  }

  private Report edit(Task task, Shelf.Opener shelves) {
    List<Inlet> inputs = task.getInputsList().stream().map(it -> Inlet.fetch(it, shelves)).toList();
    List<Edits> edits = compute(() -> inputs.stream().map(EditRecords::read).toList());
    return Report.newBuilder().setDraft(ingest.update(task.getEdit(), edits)).build();
  }

  private Report scatter(Task task, Shelf.Opener shelves) {
    List<Inlet> inputs = task.getInputsList().stream().map(it -> Inlet.fetch(it, shelves)).toList();
    List<Scatter> outputs = task.getOutletsList().stream().map(Scatter::new).toList();
    Report.Builder report =
        Report.newBuilder().setFindings(compute(() -> Steps.run(task, inputs, outputs)));
    outputs.forEach(output -> report.addDeliveries(output.deliver(shelves)));
    return report.build();
  }

  private Report draft(Task task, Passage passage) {
    return Report.newBuilder()
        .setDraft(ingest.draft(task.getDrafting().getTarget(), passage.prolog(), passage.toSlice()))
        .build();
  }

  private Passage spell(Task task, Shelf.Opener shelves) {
    Inlet input = Inlet.fetch(task.getInputs(0), shelves);
    return compute(() -> Steps.spell(task, input));
  }

  private <T> T compute(Supplier<T> work) {
    AtomicReference<T> result = new AtomicReference<>();
    var _ =
        compute.run(() -> {
          compute.giveWay();
          result.set(Heap.within(work));
          return new byte[0];
        });
    return Objects.requireNonNull(result.get());
  }
}
