package io.spinecut.cluster.backup;

import com.google.common.io.ByteSource;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.backup.proto.BackupObjectsGrpc;
import io.spinecut.cluster.backup.proto.ObjectList;
import io.spinecut.cluster.backup.proto.ObjectPart;
import io.spinecut.cluster.backup.proto.ObjectRequest;
import io.spinecut.cluster.remote.BackupStore;
import io.spinecut.cluster.rpc.Replies;
import io.spinecut.cluster.storage.Copies;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Holdings;
import io.spinecut.cluster.storage.StorageService;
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
    Replies.unary(reply, () -> store.list(request.getUrl(), request.getPage()));
  }

  @Override
  public void read(ObjectRequest request, StreamObserver<ObjectPart> reply) {
    Replies.unary(
        reply,
        () -> {
          var part = ObjectPart.newBuilder();
          store
              .read(request.getUrl(), request.getOffset(), request.getLength())
              .ifPresent(it -> part.setData(UnsafeByteOperations.unsafeWrap(it)));
          return part.build();
        });
  }

  @Override
  public StreamObserver<ObjectRequest> write(StreamObserver<Done> reply) {
    var content = new Spool();
    return new StreamObserver<>() {
      private String url = "";

      @Override
      public void onNext(ObjectRequest block) {
        url = block.getUrl();
        content.append(block.getData().asReadOnlyByteBuffer());
      }

      @Override
      public void onError(Throwable cause) {
        content.close();
      }

      @Override
      public void onCompleted() {
        try (content) {
          run(reply, () -> store.write(url, content));
        }
      }
    };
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
              file,
              () ->
                  store.write(
                      request.getUrl(), ByteSource.wrap(new Copies(_ -> own).read(file, here))));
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
        .read(url, 0, Math.clamp(most, 0, Integer.MAX_VALUE))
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
