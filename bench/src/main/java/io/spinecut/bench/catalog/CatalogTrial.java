package io.spinecut.bench.catalog;

import com.google.protobuf.ByteString;
import io.spinecut.bench.engine.Waits;
import io.spinecut.cli.launch.LocalCluster;
import io.spinecut.cli.launch.NodeProcess;
import io.spinecut.cli.output.TextTable;
import io.spinecut.cli.trial.Specimen;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.RemoteCatalog;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.LeaderReply;
import io.spinecut.cluster.catalog.proto.Proposal;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.node.NodeConfig;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.security.NodeIdentity;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Drives a local cluster's catalog as a coordinator would, one query at a time. */
final class CatalogTrial implements AutoCloseable {
  private static final String NAME = "bench";
  private static final Duration KEEP = Duration.ofDays(1);

  private final LocalCluster cluster;
  private final List<NodeProcess> voters;
  private final Channels channels;
  private final Catalog catalog;
  private final CatalogAdmin admin;
  private final TextTable table = new TextTable("ms", "runs", "median", "p99", "worst");
  private final String upload;
  private int answered;

  CatalogTrial(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    voters = cluster.group().nodes(NodeConfig.Role.CATALOG);
    NodeConfig config = voters.getFirst().config();
    channels = new Channels(NodeIdentity.load(config.secrets()));
    catalog =
        RemoteCatalog.connect(channels::get, config.catalogAddresses(), Duration.ofMinutes(1));
    admin = new CatalogAdmin(channels, config.catalogAddresses());
    var document = SyntheticDocument.ofSize(Shape.BALANCED, Notation.XML, 1_000, 0, 1);
    new Specimen(NAME, document).ingest(cluster.client());
    upload = catalog.resolve(NAME, Conventions.LATEST, Duration.ZERO).getUploadId();
  }

  TextTable table() {
    return table;
  }

  void timeCalls(int queries) throws InterruptedException {
    IntStream.range(0, queries).forEach(_ -> query());
    long term = leader().getTerm();
    DoubleStream.Builder pins = DoubleStream.builder();
    DoubleStream.Builder records = DoubleStream.builder();
    DoubleStream.Builder boths = DoubleStream.builder();
    for (int query = 0; query < queries; query++) {
      boths.add(millis(this::pinWithAnswer));
      pins.add(millis(this::pin));
      records.add(millis(this::record));
    }
    report("pin", pins);
    report("record", records);
    report("both in one write", boths);
    table.row("elections meanwhile", leader().getTerm() - term);
  }

  void killLeaders(int count) throws IOException, InterruptedException {
    DoubleStream.Builder waits = DoubleStream.builder();
    for (int kill = 0; kill < count; kill++) {
      String leader = leader().getName();
      query();
      cluster.group().node(leader).kill();
      waits.add(millis(this::query));
      cluster.restart(leader);
    }
    report("query as the leader is killed", waits);
  }

  /** A read waits in the paused leader's socket, for an answer that its successor has recorded. */
  void pauseLeaders(int count, Duration last) throws IOException, InterruptedException {
    DoubleStream.Builder waits = DoubleStream.builder();
    for (int pause = 1; pause <= count; pause++) {
      VoterStatus leader = leader();
      NodeProcess process = cluster.group().node(leader.getName());
      query();
      process.pause();
      waits.add(millis(this::query));
      var name = Command.QueryName.newBuilder().setUser(NAME).setId(id(answered - 1));
      CompletableFuture<LeaderReply> read =
          CompletableFuture.supplyAsync(
              () ->
                  CatalogVoterGrpc.newBlockingStub(channels.get(leader.getPeer().getAddress()))
                      .withWaitForReady()
                      .submit(
                          Command.newBuilder()
                              .setGetQuery(name)
                              .setSenderFormat(CatalogState.FORMAT)
                              .build()),
              Thread::startVirtualThread);
      Thread.sleep(pause == count ? last : Duration.ofMillis(200));
      process.resume();
      // A long pause outlasts the connection, and the read fails.
      LeaderReply reply = read.exceptionally(_ -> LeaderReply.getDefaultInstance()).join();
      check(!reply.hasResult() || reply.getResult().hasQuery(), "a woken leader was stale");
      check(leader().getTerm() > leader.getTerm(), "the pause caused no election");
    }
    report("query as the leader is paused", waits);
  }

  void killAll() throws IOException, InterruptedException {
    for (NodeProcess voter : voters) {
      voter.kill();
    }
    long start = System.nanoTime();
    cluster.up();
    query();
    report("all five killed, start to query", DoubleStream.builder().add(millisSince(start)));
  }

  /** Offers each query a second answer, and returns how many kept their first. */
  int checkAnswers() {
    IntStream.range(0, answered)
        .parallel()
        .forEach(number -> {
          QueryEntry entry = catalog.record(NAME, id(number), ByteString.EMPTY, KEEP);
          check(entry.getAnswer().equals(answer(number)), id(number) + " lost its answer");
        });
    return answered;
  }

  @Override
  public void close() {
    channels.close();
  }

  /** The leader, once all five count and have caught up with its term. */
  private VoterStatus leader() throws InterruptedException {
    for (long start = System.nanoTime(); ; Thread.sleep(50)) {
      List<VoterStatus> all = admin.status();
      List<VoterStatus> leaders = inState(all, VoterStatus.State.LEADER);
      if (leaders.size() == 1
          && inState(all, VoterStatus.State.FOLLOWER).size() == voters.size() - 1
          && all.stream().allMatch(voter -> voter.getTerm() == leaders.getFirst().getTerm())) {
        return leaders.getFirst();
      }
      check(
          millisSince(start) < TimeUnit.MINUTES.toMillis(1), "the voters did not recover: " + all);
    }
  }

  private void query() {
    pin();
    record();
  }

  private void pin() {
    catalog.pin(nextQuery(), KEEP);
  }

  private void pinWithAnswer() {
    var proposal =
        Proposal.newBuilder()
            .setUploadId(upload)
            .setAnswer(answer(answered))
            .setKeepMillis(KEEP.toMillis());
    catalog.pin(nextQuery(), KEEP, proposal.build());
    answered++;
  }

  private QueryEntry nextQuery() {
    var query = QueryEntry.newBuilder().setUser(NAME).setId(id(answered)).setDocument(NAME);
    return query.setText("count(//a/b[@w > 500])").build();
  }

  private void record() {
    catalog.record(NAME, id(answered), answer(answered), KEEP);
    answered++;
  }

  private void report(String what, DoubleStream.Builder millis) {
    Waits waits = new Waits(millis.build());
    table.row(
        what,
        waits.count(),
        Waits.format(waits.median()),
        Waits.format(waits.percentile(99)),
        Waits.format(waits.worst()));
  }

  private static List<VoterStatus> inState(List<VoterStatus> all, VoterStatus.State state) {
    return all.stream().filter(voter -> voter.getState() == state).toList();
  }

  private static String id(int number) {
    return "query-" + number;
  }

  private static ByteString answer(int number) {
    return ByteString.copyFromUtf8("%256s".formatted(number));
  }

  private static double millis(Runnable call) {
    long start = System.nanoTime();
    call.run();
    return millisSince(start);
  }

  private static double millisSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e6;
  }

  private static void check(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalStateException(otherwise);
    }
  }
}
