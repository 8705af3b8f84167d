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
import java.util.function.Supplier;

/**
 * Tells other nodes this one's URL, and learns theirs, so that a console can go on when its
 * coordinator is lost. One that is down stays listed, since it may be back by then.
 *
 * <p>The same calls carry warnings, so that any status shows what only one node knows.
 */
final class ApiAddresses extends ApiAddressGrpc.ApiAddressImplBase {
  static final Duration TICK = Duration.ofSeconds(1);

  /** Between questions to a node whose URL is known. */
  private static final int TICKS_TO_ASK_AGAIN = 15;

  private static final Duration DEADLINE = Duration.ofSeconds(2);

  private final Map<String, String> urlsByAddress = new ConcurrentHashMap<>();
  private final Map<String, List<String>> warningsByAddress = new ConcurrentHashMap<>();
  private volatile Supplier<List<String>> ownWarnings = List::of;
  private volatile String own = "";
  private long ticks;

  void announce(String url) {
    own = url;
  }

  void share(Supplier<List<String>> warnings) {
    ownWarnings = warnings;
  }

  /** Those that any node has shared, this one included, when it was last asked. */
  List<String> warnings() {
    return warningsByAddress.values().stream().flatMap(List::stream).distinct().sorted().toList();
  }

  @Override
  public void get(ApiUrlRequest request, StreamObserver<ApiUrl> reply) {
    Replies.unary(
        reply, () -> ApiUrl.newBuilder().setUrl(own).addAllWarnings(ownWarnings.get()).build());
  }

  List<String> urls() {
    return urlsByAddress.values().stream().distinct().sorted().toList();
  }

  /** Takes the addresses of the nodes that may coordinate. It waits for none. One thread. */
  void tick(List<String> addresses, Function<String, Channel> channels) {
    urlsByAddress.keySet().retainAll(addresses);
    warningsByAddress.keySet().retainAll(addresses);
    boolean asksAll = ticks++ % TICKS_TO_ASK_AGAIN == 0;
    for (String address : addresses) {
      if (asksAll
          || !urlsByAddress.containsKey(address)
          || warningsByAddress.containsKey(address)) {
        Channel channel = channels.apply(address);
        Thread.startVirtualThread(() -> ask(address, channel));
      }
    }
  }

  private void ask(String address, Channel channel) {
    try {
      ApiUrl reply =
          ApiAddressGrpc.newBlockingStub(channel)
              .withDeadlineAfter(DEADLINE.toMillis(), TimeUnit.MILLISECONDS)
              .get(ApiUrlRequest.getDefaultInstance());
      if (!reply.getUrl().isEmpty()) {
        urlsByAddress.put(address, reply.getUrl());
      }
      warningsByAddress.compute(
          address, (_, _) -> reply.getWarningsCount() == 0 ? null : reply.getWarningsList());
    } catch (StatusRuntimeException downOrOlder) {
      warningsByAddress.remove(address);
    }
  }
}
