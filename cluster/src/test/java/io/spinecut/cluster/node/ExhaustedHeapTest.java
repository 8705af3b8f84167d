package io.spinecut.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.javalin.http.HandlerType;
import io.spinecut.cluster.api.Routes;
import io.spinecut.cluster.rpc.FreePorts;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.storage.Concurrency;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A request really exhausts the heap of each voter that it is sent to, and announces nothing. */
class ExhaustedHeapTest {
  private static final List<String> VOTERS = List.of("c1", "c2", "c3", "c4", "c5");

  /** A majority, each in a process of its own. */
  private static final List<String> SMALL = VOTERS.subList(2, 5);

  enum Appetite {
    AT_ONCE,
    BIT_BY_BIT,
    ON_OTHER_THREADS,
    /** As with a report of each chunk: the threads that fail are not the one that holds it all. */
    A_RESULT_FOR_EACH_TASK
  }

  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource
  void itGetsAFinalErrorAndEveryVoterIsBackUnattended(Appetite appetite) throws Exception {
    Map<Process, ApiUser> small = new LinkedHashMap<>();
    try (var cluster = new TestCluster(dir, VOTERS)) {
      ApiUser admin = cluster.admin("q1");
      admin.ingest("before", "<r><a/></r>");
      try {
        for (String id : SMALL) {
          cluster.stop(id);
          int port = FreePorts.next();
          var user = new ApiUser(URI.create("http://127.0.0.1:" + port), cluster.adminToken);
          small.put(launch(cluster.config(id, Map.of()), port), user);
          TestCluster.await(() -> countsFiveVoters(user));
        }

        // As a client does, which goes on to the next coordinator after any passing failure.
        List<ApiUser> coordinators = List.copyOf(small.values());
        int[] tries = {0};
        TestCluster.await(
            () -> isRefusedForGood(coordinators.get(tries[0]++ % SMALL.size()), appetite));

        TestCluster.await(() -> SMALL.stream().filter(this::hasRestarted).count() >= 2);
        coordinators.forEach(user -> TestCluster.await(() -> countsFiveVoters(user)));
        assertThat(small.keySet()).allMatch(Process::isAlive);
        admin.ingest("after", "<r/>");
        assertThat(admin.query("q", "before", "count(//a)").answer()).isEqualTo("1");
      } finally {
        for (Process process : small.keySet()) {
          process.destroyForcibly().waitFor();
        }
      }
    }
  }

  @Test
  void aVoterWhoseHeapStaysFullStartsAgainAllTheSame() throws Exception {
    try (var cluster = new TestCluster(dir, VOTERS)) {
      cluster.stop("c5");
      int port = FreePorts.next();
      var user = new ApiUser(URI.create("http://127.0.0.1:" + port), cluster.adminToken);
      Process process = launch(cluster.config("c5", Map.of()), port);
      try {
        TestCluster.await(() -> countsFiveVoters(user));

        try (var _ = user.begin("POST", "/v1/leaky", "")) {
          TestCluster.await(() -> hasRestarted("c5"));
        }

        TestCluster.await(() -> countsFiveVoters(user));
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  private static boolean isRefusedForGood(ApiUser user, Appetite appetite) {
    ApiUser.Reply reply;
    try {
      reply = user.post("/v1/hungry/" + appetite, Map.of());
    } catch (UncheckedIOException restarting) {
      return false;
    }
    if (reply.json().at("/error/retryable").asBoolean()) {
      return false;
    }
    assertThat(reply.refusal(400)).isEqualTo("COORDINATOR_OUT_OF_MEMORY");
    return true;
  }

  private static boolean countsFiveVoters(ApiUser user) {
    try {
      return user.get("/v1/status").json().at("/catalog/votersUp").asInt() == VOTERS.size();
    } catch (UncheckedIOException starting) {
      return false;
    }
  }

  private boolean hasRestarted(String id) {
    try {
      return Files.readAllLines(dir.resolve(id + ".boots")).size() > 1;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Process launch(NodeConfig config, int apiPort) throws IOException {
    String catalog =
        config.catalog().stream().map(Object::toString).collect(Collectors.joining(","));
    Path file =
        Files.write(
            dir.resolve(config.id() + ".properties"),
            List.of(
                "role=catalog",
                "id=" + config.id(),
                "dir=" + config.id(),
                "secrets=secrets",
                "catalog=" + catalog,
                "machine=" + config.machine(),
                "api.port=" + apiPort,
                "warmup=off"));
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "-Xmx128m",
            "-XX:+UseG1GC",
            "-XX:TieredStopAtLevel=1",
            "-XX:SoftRefLRUPolicyMSPerMB=100000000",
            "-cp",
            System.getProperty("java.class.path"),
            Hungry.class.getName(),
            file.toString())
        .redirectOutput(dir.resolve(config.id() + ".boots").toFile())
        .redirectError(dir.resolve(config.id() + ".log").toFile())
        .start();
  }

  /** A voter with one more request. */
  static final class Hungry {
    private static Object[] leaked = {};

    private Hungry() {}

    public static void main(String[] arguments) {
      System.out.println("boot");
      System.setOut(System.err);
      var routes = new Routes();
      routes.add(
          HandlerType.POST,
          "/v1/hungry/{appetite}",
          Role.WRITE,
          (context, _) ->
              context.result("" + eat(Appetite.valueOf(context.pathParam("appetite")))));
      routes.add(HandlerType.POST, "/v1/leaky", Role.WRITE, (_, _) -> leak());
      Node.run(NodeConfig.load(Path.of(arguments[0])), routes);
    }

    private static void leak() {
      while (true) {
        leaked = new Object[] {leaked, new byte[100]};
      }
    }

    private static int eat(Appetite appetite) {
      return switch (appetite) {
        case AT_ONCE -> new long[1 << 28].length;
        case BIT_BY_BIT -> hoard().size();
        case ON_OTHER_THREADS -> Concurrency.system().map(List.of(1, 2), 2, _ -> hoard()).size();
        case A_RESULT_FOR_EACH_TASK ->
            Concurrency.system()
                .map(Collections.nCopies(100_000, 30_000), 32, Hungry::report)
                .size();
      };
    }

    private static byte[] report(int bytes) {
      Concurrency.system().sleep(Duration.ofMillis(5));
      return new byte[bytes];
    }

    private static List<Object> hoard() {
      List<Object> hoard = new ArrayList<>();
      for (int link = 0; link < Integer.MAX_VALUE; link++) {
        hoard = new ArrayList<>(List.of(hoard, new byte[100]));
      }
      return hoard;
    }
  }
}
