package io.spinecut.cluster.storage;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.spinecut.cluster.rpc.BulkMessages;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.proto.DropRequest;
import io.spinecut.cluster.storage.proto.FillRequest;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import io.spinecut.cluster.storage.proto.ReadRequest;
import io.spinecut.cluster.storage.proto.StorageGrpc;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.cluster.storage.proto.WriteRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Calls another worker's {@link StorageService} over gRPC. */
public final class RemoteStorage implements StorageService {
  /** A call may take this much longer than its timeout for each byte that it moves. */
  private static final long SLOWEST_BYTES_PER_SECOND = 2 << 20;

  /** The longest that a busy worker puts off a read. */
  private static final long GIVING_WAY_SECONDS = 4;

  private static final MethodDescriptor<ReadRequest, byte[]> READ =
      BulkMessages.replyingBytes(StorageGrpc.getReadMethod());

  private final Channel channel;
  private final Duration timeout;
  private final boolean givesWay;

  public RemoteStorage(Channel channel, Duration timeout) {
    this(channel, timeout, false);
  }

  /** {@code givesWay} lets the other worker put off reads while it is busy with queries. */
  public RemoteStorage(Channel channel, Duration timeout, boolean givesWay) {
    this.givesWay = givesWay;
    this.channel = channel;
    this.timeout = timeout;
  }

  @Override
  public byte[] read(Holding holding, FileName file, long offset) {
    ReadRequest request = about(holding, file).setOffset(offset).setGivesWay(givesWay).build();
    return call(
        givesWay ? GIVING_WAY_SECONDS : 0,
        stub -> ClientCalls.blockingUnaryCall(channel, READ, stub.getCallOptions(), request));
  }

  @Override
  public void check(Holding holding, FileName file) {
    call(seconds(file.length()), stub -> stub.check(about(holding, file).build()));
  }

  private static ReadRequest.Builder about(Holding holding, FileName file) {
    return ReadRequest.newBuilder().setHolding(holding).setFile(file.toString());
  }

  @Override
  public void write(Target target, FileName file, byte[] content) {
    WriteRequest request =
        WriteRequest.newBuilder()
            .setTarget(target)
            .setFile(file.toString())
            .setData(UnsafeByteOperations.unsafeWrap(content))
            .build();
    call(seconds(content.length), stub -> stub.write(request));
  }

  @Override
  public void fill(FillRequest request) {
    long bytes = request.getFilesList().stream().mapToLong(f -> FileName.parse(f).length()).sum();
    long throttled = request.getBytesPerSecond() == 0 ? 0 : bytes / request.getBytesPerSecond();
    // Each source that hangs costs the worker one timeout before it tries the next.
    long waits = timeout.toSeconds() * request.getSourcesCount();
    call(seconds(bytes) + throttled + waits, stub -> stub.fill(request));
  }

  @Override
  public List<FileName> list(Holding holding) {
    return call(0, stub -> stub.list(holding)).getFilesList().stream()
        .map(FileName::parse)
        .toList();
  }

  @Override
  public Inventory inventory(InventoryRequest request) {
    return InventoryPages.gather(request, page -> call(0, stub -> stub.takeInventory(page)));
  }

  @Override
  public void drop(List<Target> targets) {
    DropRequest request = DropRequest.newBuilder().addAllTargets(targets).build();
    call(targets.size(), stub -> stub.drop(request));
  }

  /** How long a call may spend on this many bytes. */
  public static long seconds(long bytes) {
    return bytes / SLOWEST_BYTES_PER_SECOND;
  }

  private <T> T call(long extraSeconds, Function<StorageGrpc.StorageBlockingStub, T> call) {
    try {
      return call.apply(
          StorageGrpc.newBlockingStub(channel)
              .withDeadlineAfter(timeout.plusSeconds(extraSeconds)));
    } catch (StatusRuntimeException e) {
      throw RpcErrors.fromStatus(e);
    }
  }
}
