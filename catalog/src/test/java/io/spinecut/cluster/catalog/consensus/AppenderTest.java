package io.spinecut.cluster.catalog.consensus;

import static io.spinecut.cluster.catalog.Samples.registerWorkers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.util.Timestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An appender for an empty voter, on a real leader's log whose second entry can go missing. */
class AppenderTest {
  private enum Fault {
    NONE,
    PURGED,
    UNREADABLE
  }

  @TempDir Path dir;
  private Fault fault = Fault.NONE;

  @Test
  void aBatchThatFailsHalfWayDoesNotSpoilTheNext() throws RaftLogIOException {
    try (Voters voters = Voters.found(dir)) {
      registerWorkers(voters.catalog(), 3);
      Appender appender = appender(voters);

      fault = Fault.UNREADABLE;
      assertThatThrownBy(() -> appender.newAppendEntriesRequest(1, false))
          .isInstanceOf(RaftLogIOException.class);
      fault = Fault.NONE;
      assertThat(appender.newAppendEntriesRequest(2, false))
          .extracting(request -> request.getEntries(0).getIndex())
          .isEqualTo(0L);

      fault = Fault.PURGED;
      assertThat(appender.newAppendEntriesRequest(3, false)).isNull();
      fault = Fault.NONE;
      assertThat(appender.newAppendEntriesRequest(4, false)).isNotNull();
    }
  }

  @Test
  void aBatchIsSentBeforeTheLastOneIsAcknowledged() {
    try (Voters voters = Voters.found(dir)) {
      var catalog = voters.catalog();
      catalog.members();
      voters.awaitCaughtUp(Voters.ALL);
      int slow = (voters.leader() + 1) % Voters.ALL.length;
      Set<Long> batches = ConcurrentHashMap.newKeySet();
      var writing = voters.voter(slow).replica().guard().writing();
      writing.lock();
      try {
        voters.sift((_, to, call) -> {
          var request = AppendEntriesRequestProto.parseFrom(call.getAppendEntries().toByteArray());
          if (to == slow && request.getEntriesCount() > 0) {
            batches.add(request.getEntries(0).getIndex());
          }
          return true;
        });
        Voters.await("a second batch", () -> catalog.members().isEmpty() && batches.size() > 1);
      } finally {
        writing.unlock();
      }
      voters.awaitCaughtUp(slow);
    }
  }

  private Appender appender(Voters voters) {
    Replica leader = voters.voter(voters.leader()).replica();
    RaftServer.Division division = leader.division();
    RaftLog log = faulty(division.getRaftLog());
    return new Appender(
        fake(
            RaftServer.Division.class,
            (_, method, arguments) ->
                method.getName().equals("getRaftLog") ? log : method.invoke(division, arguments)),
        fake(LeaderState.class, (_, _, arguments) -> request((List<?>) arguments[1])),
        fake(
            FollowerInfo.class,
            (_, method, _) ->
                switch (method.getName()) {
                  case "getName" -> "empty";
                  case "getId" -> RaftPeerId.valueOf("empty");
                  case "getNextIndex", "getSnapshotIndex" -> 0L;
                  default -> Timestamp.currentTime();
                }),
        new RaftLinks(_ -> voters.channel(0), leader.gate(), leader.timeouts()),
        new Admissions(division, leader.gate(), Set.of(), () -> {}),
        new Forks(leader.applier(), 0, _ -> {}));
  }

  private RaftLog faulty(RaftLog log) {
    return fake(
        RaftLog.class,
        (_, method, arguments) -> {
          String name = method.getName();
          if (fault != Fault.NONE && name.equals("get") && arguments[0].equals(1L)) {
            throw new RaftLogIOException("a planted fault");
          }
          return fault == Fault.PURGED && name.equals("getStartIndex")
              ? (Object) 2L
              : method.invoke(log, arguments);
        });
  }

  private static AppendEntriesRequestProto request(List<?> entries) {
    return AppendEntriesRequestProto.newBuilder()
        .addAllEntries(entries.stream().map(LogEntryProto.class::cast).toList())
        .build();
  }

  private static <T> T fake(Class<T> type, InvocationHandler calls) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
  }
}
