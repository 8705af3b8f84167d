package io.spinecut.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spinecut.cluster.ingest.proto.TokenizeRequest;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.LocalDisk;
import io.spinecut.cluster.storage.StorageWorker;
import io.spinecut.cluster.storage.WorkerStore;
import io.spinecut.tree.TileLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IngestEndpointTest {
  @Test
  void aSliceThatFailsAsItArrivesGivesItsMemoryBack(@TempDir Path dir) throws IOException {
    try (WorkerStore store = WorkerStore.open(new LocalDisk(dir), new Random(1), 0);
        RpcServer server =
            RpcServer.start(
                "127.0.0.1", 0, TestIdentity.NODE, List.of(new IngestEndpoint(alone(store), 1)));
        Channels channels = new Channels(TestIdentity.NODE)) {
      var worker = new RemoteIngest(channels.get(server.address()), Duration.ofSeconds(2));
      TokenizeRequest request = TokenizeRequest.newBuilder().setPayloadBytes(1).build();
      List<ByteBuffer> tooMuch = Collections.nCopies(3, ByteBuffer.allocate(10_000));
      assertThatThrownBy(() -> worker.tokenize(request, tooMuch)).hasMessageContaining("UNKNOWN");
      assertThatThrownBy(() -> worker.tokenize(request, List.of()))
          .hasMessage("part of a slice is missing");
    }
  }

  @Test
  void aSliceIsNotSentUntilItsWorkerHasMemoryForIt(@TempDir Path dir) throws Exception {
    try (WorkerStore store = WorkerStore.open(new LocalDisk(dir), new Random(1), 0);
        RpcServer server =
            RpcServer.start(
                "127.0.0.1", 0, TestIdentity.NODE, List.of(new IngestEndpoint(alone(store), 1)));
        Channels channels = new Channels(TestIdentity.NODE)) {
      var sending = new Semaphore(0);
      var mayGoOn = new Semaphore(0);
      var worker =
          new RemoteIngest(
              channels.get(server.address()),
              Duration.ofSeconds(10),
              () -> {
                sending.release();
                mayGoOn.acquireUninterruptibly();
              });
      TokenizeRequest request = TokenizeRequest.newBuilder().setPayloadBytes(2).build();
      Runnable send = () -> worker.tokenize(request, List.of(ByteBuffer.allocate(1)));
      var slices =
          Stream.generate(() -> CompletableFuture.runAsync(send, Thread::startVirtualThread))
              .limit(2)
              .toList();
      assertThat(sending.tryAcquire(60, TimeUnit.SECONDS)).isTrue();
      boolean bothSend = sending.tryAcquire(1, TimeUnit.SECONDS);
      mayGoOn.release(2);
      assertThat(bothSend).isFalse();
      for (var slice : slices) {
        assertThatThrownBy(slice::join).hasMessageContaining("part of a slice is missing");
      }
    }
  }

  private static IngestWorker alone(WorkerStore store) {
    var files = new StorageWorker(store, IngestEndpointTest::nobody, Concurrency.system());
    return new IngestWorker(
        store, files, IngestEndpointTest::nobody, Supplier::get, TileLimits.DEFAULT);
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  private static <T> T nobody(String address) {
    throw new AssertionError("a call to " + address);
  }
}
