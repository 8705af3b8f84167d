package io.spinecut.cluster.node;

import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.spinecut.cluster.node.proto.ApiAddressGrpc;
import io.spinecut.cluster.node.proto.ApiUrl;
import io.spinecut.cluster.node.proto.ApiUrlRequest;
import io.spinecut.cluster.rpc.Replies;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Tells other nodes this one's URL, and learns theirs, so that a console can go on when its
 * coordinator is lost. One that is down stays listed, since it may be back by then.
 */
final class ApiAddresses extends ApiAddressGrpc.ApiAddressImplBase {
  static final Duration TICK = Duration.ofSeconds(1);

  /** Between questions to a node whose URL is known. It changes only with a restart. */
  private static final int TICKS_TO_ASK_AGAIN = 15;

  private static final Duration DEADLINE = Duration.ofSeconds(2);

  private final Map<String, String> urlsByAddress = new ConcurrentHashMap<>();
  private volatile String own = "";
  private long ticks;

  void announce(String url) {
    own = url;
  }

  @Override
  public void get(ApiUrlRequest request, StreamObserver<ApiUrl> reply) {
    Replies.unary(reply, () -> ApiUrl.newBuilder().setUrl(own).build());
  }

  List<String> urls() {
    return urlsByAddress.values().stream().distinct().sorted().toList();
  }

  /** Takes the addresses of the nodes that may coordinate. It waits for none. One thread. */
  void tick(List<String> addresses, Function<String, Channel> channels) {
    urlsByAddress.keySet().retainAll(addresses);
    boolean asksAll = ticks++ % TICKS_TO_ASK_AGAIN == 0;
    for (String address : addresses) {
      if (asksAll || !urlsByAddress.containsKey(address)) {
        Channel channel = channels.apply(address);
        Thread.startVirtualThread(() -> ask(address, channel));
      }
    }
  }

  private void ask(String address, Channel channel) {
    try {
      String url =
          ApiAddressGrpc.newBlockingStub(channel)
              .withDeadlineAfter(DEADLINE.toMillis(), TimeUnit.MILLISECONDS)
              .get(ApiUrlRequest.getDefaultInstance())
              .getUrl();
      if (!url.isEmpty()) {
        urlsByAddress.put(address, url);
      }
    } catch (StatusRuntimeException downOrOlder) {
      // It is asked again.
    }
  }
}
