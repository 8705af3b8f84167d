package io.spinecut.cluster.backup;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.backup.proto.BackupObjectsGrpc;
import io.spinecut.cluster.backup.proto.ObjectList;
import io.spinecut.cluster.backup.proto.ObjectRequest;
import io.spinecut.cluster.remote.BackupStore;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.storage.Copies;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.StorageService;
import io.spinecut.cluster.storage.proto.Block;
import io.spinecut.cluster.storage.proto.Done;
import io.spinecut.cluster.storage.proto.Source;
import java.util.List;

/** A worker's side of {@link BucketRepository}. */
public final class BucketWorker extends BackupObjectsGrpc.BackupObjectsImplBase {
  private final BackupStore store;
  private final StorageService own;
  private final Runnable giveWay;
  private final ByteBudget budget = new ByteBudget();

  /** {@code giveWay} lets the worker's queries go first. */
  public BucketWorker(BackupStore store, StorageService own, Runnable giveWay) {
    this.store = store;
    this.own = own;
    this.giveWay = giveWay;
  }

  @Override
  public void list(ObjectRequest request, StreamObserver<ObjectList> reply) {
    Replies.unary(
        reply, () -> ObjectList.newBuilder().putAllLengths(store.list(request.getUrl())).build());
  }

  @Override
  public void read(ObjectRequest request, StreamObserver<Block> reply) {
    Replies.unary(
        reply,
        () -> {
          byte[] content = read(request.getUrl(), Runtime.getRuntime().maxMemory() / 8);
          return Block.newBuilder().setData(UnsafeByteOperations.unsafeWrap(content)).build();
        });
  }

  @Override
  public void write(ObjectRequest request, StreamObserver<Done> reply) {
    run(reply, () -> store.write(request.getUrl(), request.getData().toByteArray()));
  }

  @Override
  public void delete(ObjectRequest request, StreamObserver<Done> reply) {
    run(reply, () -> store.delete(request.getUrl()));
  }

  @Override
  public void save(ObjectRequest request, StreamObserver<Done> reply) {
    run(
        reply,
        () -> {
          FileName file = FileName.parse(request.getFile());
          List<Source> here =
              List.of(Holdings.source("its disk", request.getTarget().getHolding()));
          transfer(
              file, () -> store.write(request.getUrl(), new Copies(_ -> own).read(file, here)));
        });
  }

  @Override
  public void load(ObjectRequest request, StreamObserver<Done> reply) {
    run(
        reply,
        () -> {
          FileName file = FileName.parse(request.getFile());
          String url = request.getUrl();
          transfer(
              file,
              () -> {
                byte[] content = Damage.checked(url, file, read(url, file.length() + 1));
                if (request.hasTarget()) {
                  own.write(request.getTarget(), file, content);
                }
              });
        });
  }

  private byte[] read(String url, long most) {
    return store
        .read(url, Math.clamp(most, 0, Integer.MAX_VALUE))
        .orElseThrow(() -> Damage.missing(url));
  }

  private void transfer(FileName file, Runnable work) {
    giveWay.run();
    budget.spend(file.length(), work);
  }

  private static void run(StreamObserver<Done> reply, Runnable work) {
    Replies.unary(
        reply,
        () -> {
          work.run();
          return Done.getDefaultInstance();
        });
  }
}
