package io.spinecut.cluster.ingest;

import io.grpc.Channel;
import io.grpc.StatusException;
import io.spinecut.cluster.ingest.proto.FetchReply;
import io.spinecut.cluster.ingest.proto.FetchRequest;
import io.spinecut.cluster.ingest.proto.FetchingGrpc;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.tree.error.SpinecutException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;

/** Calls a {@link FetchEndpoint}. A task may last hours, so only its {@code silence} is limited. */
public record RemoteFetch(Function<String, Channel> channels, Duration silence)
    implements FetchService {
  @Override
  public void fetch(String address, FetchRequest request, Consumer<FetchReply> replies) {
    var call = FetchingGrpc.newBlockingV2Stub(channels.apply(address)).fetch(request);
    try {
      for (FetchReply reply;
          (reply = call.read(silence.toMillis(), TimeUnit.MILLISECONDS)) != null; ) {
        replies.accept(reply);
      }
    } catch (StatusException e) {
      throw RpcErrors.fromStatus(e);
    } catch (TimeoutException e) {
      throw SpinecutException.unavailable("NODE_UNREACHABLE", "a fetching worker fell silent");
    } catch (InterruptedException e) {
      throw Concurrency.interrupted();
    } finally {
      call.cancel("ended", null);
    }
  }
}
