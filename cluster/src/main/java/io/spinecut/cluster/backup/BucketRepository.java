package io.spinecut.cluster.backup;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Channel;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.spinecut.cluster.backup.proto.BackupObjectsGrpc;
import io.spinecut.cluster.backup.proto.BackupObjectsGrpc.BackupObjectsBlockingStub;
import io.spinecut.cluster.backup.proto.ObjectList;
import io.spinecut.cluster.backup.proto.ObjectPart;
import io.spinecut.cluster.backup.proto.ObjectRequest;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.remote.RemoteFiles;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.proto.Done;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;

/** A prefix in an object store. Only workers have its keys, so they do all reading and writing. */
final class BucketRepository implements Repository {
  private static final Pattern PREFIX =
      Pattern.compile("s3://[a-z0-9][a-z0-9.-]{1,62}(/(?!\\.\\.?(/|$))[\\w.=-]{1,200}){0,16}/?");

  /** A worker's own patience with the store ends first. */
  private static final int TIMEOUTS_PER_CALL = 3;

  private static final long SLOWEST_BYTES_PER_SECOND = 100_000;

  private final String prefix;
  private final Peers peers;
  private final Function<String, Channel> channels;

  /** The addresses of the workers whose last call failed. They are asked last. */
  private final Set<String> failed = ConcurrentHashMap.newKeySet();

  BucketRepository(String target, Peers peers, Function<String, Channel> channels) {
    if (!PREFIX.matcher(target).matches()) {
      throw SpinecutException.invalid(
          "BAD_TARGET",
          "A target is s3://BUCKET/PATH, with only letters, digits and . _ = - in its names, or 'client' for a folder that the client keeps.");
    }
    this.prefix = target.endsWith("/") ? target : target + "/";
    this.peers = peers;
    this.channels = channels;
  }

  @Override
  public String show(String path) {
    return prefix + path;
  }

  @Override
  public void list(String folder, String start, ObjLongConsumer<String> visitor) {
    int before = show(folder + "/").length();
    ObjectRequest.Builder request = request(folder + "/" + start);
    do {
      ObjectList page = onAny(0, it -> it.list(request.build()));
      page.getLengthsMap().forEach((url, length) -> visitor.accept(url.substring(before), length));
      request.setPage(page.getNextPage());
    } while (!request.getPage().isEmpty());
  }

  @Override
  public Optional<byte[]> read(String path, long offset, int length) {
    ObjectRequest request = request(path).setOffset(offset).setLength(length).build();
    return Optional.of(onAny(length, it -> it.read(request)))
        .filter(ObjectPart::hasData)
        .map(it -> it.getData().toByteArray());
  }

  @Override
  public void write(String path, Spool content) {
    var _ = onAny(content.size(), worker -> send(worker, path, content));
  }

  private Done send(BackupObjectsBlockingStub worker, String path, Spool content) {
    BlockingClientCall<ObjectRequest, Done> call =
        ClientCalls.blockingBidiStreamingCall(
            worker.getChannel(), BackupObjectsGrpc.getWriteMethod(), worker.getCallOptions());
    try {
      boolean isOpen = true;
      for (long offset = 0; isOpen && offset < content.size(); offset += Job.BLOCK_BYTES) {
        var block = UnsafeByteOperations.unsafeWrap(content.block(offset, Job.BLOCK_BYTES));
        isOpen = call.write(request(path).setData(block).build());
      }
      call.halfClose();
      return Objects.requireNonNull(call.read());
    } catch (StatusException e) {
      throw e.getStatus().asRuntimeException(e.getTrailers());
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    } finally {
      call.cancel("it has ended", null);
    }
  }

  @Override
  public void delete(String path) {
    var _ = onAny(0, it -> it.delete(request(path).build()));
  }

  @Override
  public void save(String path, FileName file, List<Source> sources) {
    var _ =
        onOneOf(
            sources,
            Source::getAddress,
            source -> {
              var request = request(path).setFile(file.toString());
              request.getTargetBuilder().setHolding(source.getHolding());
              return call(source.getAddress(), file.length(), it -> it.save(request.build()));
            });
  }

  @Override
  public void load(String path, FileName file, Member worker, Target target) {
    ObjectRequest request = request(path).setFile(file.toString()).setTarget(target).build();
    var _ = call(worker.getAddress(), file.length(), it -> it.load(request));
  }

  @Override
  public void check(String path, FileName file) {
    var _ = onAny(file.length(), it -> it.load(request(path).setFile(file.toString()).build()));
  }

  private ObjectRequest.Builder request(String path) {
    return ObjectRequest.newBuilder().setUrl(show(path));
  }

  private <T> T onAny(long bytes, Function<BackupObjectsBlockingStub, T> work) {
    return onOneOf(liveWorkers(), it -> it, address -> call(address, bytes, work));
  }

  private List<String> liveWorkers() {
    return peers.view().members().stream()
        .filter(it -> it.getRole() == Member.Role.WORKER && !MemberStates.isDead(it))
        .map(Member::getAddress)
        .toList();
  }

  /** Tries them in a random order. Once two have failed to reach the store, it is at fault. */
  private <C, T> T onOneOf(List<C> choices, Function<C, String> address, Function<C, T> attempt) {
    Set<String> sound =
        Set.copyOf(liveWorkers().stream().filter(it -> !failed.contains(it)).toList());
    List<C> order = new ArrayList<>(choices);
    Collections.shuffle(order);
    order.sort(Comparator.comparing(it -> !sound.contains(address.apply(it))));
    SpinecutException last =
        SpinecutException.unavailable(
            "NO_SOURCE", "no worker for this is up; see 'spinecut status'");
    for (C choice : order) {
      try {
        T result = attempt.apply(choice);
        failed.remove(address.apply(choice));
        return result;
      } catch (SpinecutException e) {
        if (!e.retryable() || (isOfStore(e) && isOfStore(last))) {
          throw e;
        }
        failed.add(address.apply(choice));
        last = e;
      }
    }
    throw last;
  }

  private static boolean isOfStore(SpinecutException failure) {
    return failure.code().equals(RemoteFiles.UNAVAILABLE);
  }

  private <T> T call(String address, long bytes, Function<BackupObjectsBlockingStub, T> work) {
    Duration limit =
        peers
            .settings()
            .callTimeout()
            .multipliedBy(TIMEOUTS_PER_CALL)
            .plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
    try {
      return work.apply(
          BackupObjectsGrpc.newBlockingStub(channels.apply(address)).withDeadlineAfter(limit));
    } catch (StatusRuntimeException e) {
      throw RpcErrors.fromStatus(e);
    }
  }
}
