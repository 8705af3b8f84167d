package io.spinecut.cluster.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Channel;
import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcServer;
import io.spinecut.cluster.scheduler.Dispatcher;
import io.spinecut.cluster.scheduler.HedgePolicy;
import io.spinecut.cluster.scheduler.Locations;
import io.spinecut.cluster.security.TestIdentity;
import io.spinecut.formats.Format;
import io.spinecut.formats.IngestOptions;
import io.spinecut.formats.LocalIngest;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SharedFormsTest {
  /** The numbers of the versions whose first superstep the other coordinator has reached. */
  private final BlockingQueue<Long> planned = new LinkedBlockingQueue<>();

  private final List<String> calledWorkers = new CopyOnWriteArrayList<>();

  private record Watched(Runnable refreshed) implements Locations {
    @Override
    public void refresh() {
      refreshed.run();
    }

    @Override
    public String upload() {
      return "upload";
    }

    @Override
    public int checksum(int chunk) {
      return 0;
    }

    @Override
    public long cost(int chunk) {
      return 1;
    }

    @Override
    public List<Holder> holders(int chunk) {
      return List.of(new Holder("w1", 1));
    }
  }

  @Test
  void anotherCoordinatorPlansEachNewFormOnceAndRunsNoTask() throws InterruptedException {
    try (var document = LocalIngest.inMemory("<r><a v='7'/></r>", IngestOptions.of(Format.XML));
        Dispatcher dispatcher =
            new Dispatcher(
                worker -> {
                  calledWorkers.add(worker);
                  throw new IllegalStateException("there are no workers");
                },
                HedgePolicy.DEFAULT);
        SharedForms own = new SharedForms();
        SharedForms other = new SharedForms();
        RpcServer server = RpcServer.start("127.0.0.1", 0, TestIdentity.NODE, List.of(other));
        Channels channels = new Channels(TestIdentity.NODE)) {
      Evaluator plain =
          (id, versions) ->
              new Evaluator.Opened(
                  document.manifest(),
                  dispatcher.executor(
                      id, new Watched(() -> planned.add(versions.own().getNumber()))),
                  new ResultGuard(_ -> true),
                  null,
                  null);
      var _ = other.serve(plain, List::of, _ -> true);
      Channel channel = channels.get(server.address());
      Evaluator telling = own.serve(plain, () -> List.of(channel), it -> it.getNumber() != 3);

      answer(telling, "count(//a[@v > 5])", 1);
      assertThat(planned.poll(60, TimeUnit.SECONDS)).isEqualTo(1);
      answer(telling, "count(//a[@v > 6])", 2);
      answer(telling, "max(//a/@v)", 3);
      answer(telling, "sum(//a/@v)", 4);

      assertThat(planned.poll(60, TimeUnit.SECONDS)).isEqualTo(4);
      assertThat(calledWorkers).isEmpty();
    }
  }

  private static void answer(Evaluator evaluator, String text, long number) {
    Version version = Version.newBuilder().setUploadId("upload").setNumber(number).build();
    evaluator.answered(Query.parse(text), Page.FIRST, version, List.of());
  }
}
