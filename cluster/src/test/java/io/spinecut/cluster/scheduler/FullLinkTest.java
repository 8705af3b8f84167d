package io.spinecut.cluster.scheduler;

import static io.spinecut.cluster.scheduler.SimulatedCluster.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.query.model.Superstep;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that wait behind others on the way to their only worker, or on the way back. */
class FullLinkTest {
  private static final List<Superstep.Task> TASK = List.of(new Superstep.Task(0, new byte[0]));
  private static final Batch EMPTY = new Batch(List.of(), false, 0, false);
  private static final Batch RESULT =
      new Batch(List.of(new Outcome.Output(0, new byte[1], 1)), false, 0, false);

  private final List<Call> calls = new ArrayList<>();
  private final AtomicLong now = new AtomicLong();
  private final Scheduler scheduler =
      new Scheduler(now::get, SchedulerTest.recordingTo(calls), HedgePolicy.DEFAULT);

  private SuperstepRun start() {
    Job job = new Job("q", new OnOneWorker("upload"), now.get());
    return scheduler.start(scheduler.assign(job, new Superstep(1, new byte[0], TASK)));
  }

  private void passASecond() {
    for (int tick = 0; tick < 100; tick++) {
      now.addAndGet(10 * MILLIS);
      scheduler.tick();
    }
  }

  @Test
  void noneIsGivenUpWhileThoseAheadOfItAreAnswered() {
    List<SuperstepRun> runs = Stream.generate(this::start).limit(30).toList();
    for (Call call : calls) {
      passASecond();
      scheduler.received(call, RESULT);
    }
    assertThat(runs).allSatisfy(run -> assertThat(run.result()).isCompleted());
  }

  @Test
  void butOneIsIfItsWorkerOnlyRepeatsThatAnEarlierCallGoesOn() {
    start();
    SuperstepRun unheard = start();
    for (int second = 0; second < 8; second++) {
      passASecond();
      scheduler.received(calls.getFirst(), EMPTY);
    }
    assertThat(unheard.result().exceptionNow()).hasMessageContaining("silent");
  }

  /** Parts that share a link all end late together, and nothing shows meanwhile that it moves. */
  @ParameterizedTest
  @ValueSource(strings = {"Supply", "Fetch"})
  void fewPartsAreOnTheirWayAtOnce(String direction) {
    AtomicInteger underWay = new AtomicInteger();
    AtomicInteger most = new AtomicInteger();
    ClientInterceptor slowParts =
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            if (direction.equals(method.getBareMethodName())) {
              most.accumulateAndGet(underWay.incrementAndGet(), Math::max);
              LockSupport.parkNanos(100 * MILLIS);
              underWay.decrementAndGet();
            }
            return next.newCall(method, options);
          }
        };
    var large = new Superstep(1, new byte[Parcels.INLINE_BYTES + 1], TASK);
    try (TaskService worker = new TaskService((_, _, shared, _) -> shared, 2);
        RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(worker));
        Channels channels = new Channels(TestIdentity.NODE, slowParts);
        var dispatcher =
            new Dispatcher(_ -> channels.get(server.address()), HedgePolicyTest.NONE)) {
      var answers =
          Stream.generate(() -> dispatcher.executor("q", new OnOneWorker("upload")))
              .limit(10)
              .map(it ->
                  CompletableFuture.supplyAsync(() -> it.run(large), Thread::startVirtualThread))
              .toList();
      assertThat(answers).allSatisfy(it -> assertThat(it.join()).hasSize(1));
    }
    assertThat(most).hasValueBetween(1, 2);
  }
}
