package io.spinecut.cluster.storage;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.rpc.Buffers;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.storage.proto.Block;
import io.spinecut.cluster.storage.proto.Done;
import io.spinecut.cluster.storage.proto.DropRequest;
import io.spinecut.cluster.storage.proto.FileNames;
import io.spinecut.cluster.storage.proto.FillRequest;
import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Inventory;
import io.spinecut.cluster.storage.proto.InventoryRequest;
import io.spinecut.cluster.storage.proto.ReadRequest;
import io.spinecut.cluster.storage.proto.StorageGrpc;
import io.spinecut.cluster.storage.proto.WriteRequest;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/** Serves a {@link StorageService} over gRPC. */
public final class StorageEndpoint extends StorageGrpc.StorageImplBase {
  private final StorageService service;
  private final BooleanSupplier warming;
  private final Runnable giveWay;

  public StorageEndpoint(StorageService service, BooleanSupplier warming, Runnable giveWay) {
    this.giveWay = giveWay;
    this.warming = warming;
    this.service = service;
  }

  @Override
  public void read(ReadRequest request, StreamObserver<Block> reply) {
    if (request.getGivesWay()) {
      giveWay.run();
    }
    var block = new AtomicReference<>(new byte[0]);
    Replies.unary(
        reply,
        () -> {
          FileName file = FileName.parse(request.getFile());
          block.set(service.read(request.getHolding(), file, request.getOffset()));
          return Block.newBuilder().setData(UnsafeByteOperations.unsafeWrap(block.get())).build();
        });
    Buffers.SHARED.give(block.get());
  }

  @Override
  public void check(ReadRequest request, StreamObserver<Done> reply) {
    run(reply, () -> service.check(request.getHolding(), FileName.parse(request.getFile())));
  }

  @Override
  public void write(WriteRequest request, StreamObserver<Done> reply) {
    byte[] content = request.getData().toByteArray();
    run(
        reply,
        () -> service.write(request.getTarget(), FileName.parse(request.getFile()), content));
  }

  @Override
  public void fill(FillRequest request, StreamObserver<Done> reply) {
    run(reply, () -> service.fill(request));
  }

  @Override
  public void list(Holding holding, StreamObserver<FileNames> reply) {
    Replies.unary(
        reply,
        () ->
            FileNames.newBuilder()
                .addAllFiles(service.list(holding).stream().map(FileName::toString).toList())
                .build());
  }

  @Override
  public void takeInventory(InventoryRequest request, StreamObserver<Inventory> reply) {
    Replies.unary(
        reply,
        () -> service.inventory(request).toBuilder().setWarming(warming.getAsBoolean()).build());
  }

  @Override
  public void drop(DropRequest request, StreamObserver<Done> reply) {
    run(reply, () -> service.drop(request.getTargetsList()));
  }

  private static void run(StreamObserver<Done> reply, Runnable action) {
    Replies.unary(
        reply,
        () -> {
          action.run();
          return Done.getDefaultInstance();
        });
  }
}
