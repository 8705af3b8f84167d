package io.spinecut.cluster.catalog.consensus;

import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import io.spinecut.cluster.catalog.PeerIds;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.LeaderReply;
import io.spinecut.cluster.catalog.proto.Peer;
import io.spinecut.cluster.catalog.proto.Replacement;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a lost voter's seat to one that started on an empty folder, and tells a disk from before
 * that change that it has no seat. An ID asks for a seat only in the boot that drew it, so an ID
 * that has lost its seat never counts again, and its log can be set aside.
 */
final class Seating {
  private static final Logger LOG = LoggerFactory.getLogger(Seating.class);
  private static final String SEAT_LOST = "SEAT_LOST";

  /** Ratis refuses any change after which the voters that stay are no majority. */
  private static final int FEWEST_VOTERS = 3;

  private final VoterConfig config;
  private final Function<String, Channel> channels;

  Seating(VoterConfig config, Function<String, Channel> channels) {
    this.config = config;
    this.channels = channels;
  }

  /** On a newcomer: asks for the seat that has its name and address, if there is one. */
  void askForOwnSeat() {
    Replacement request =
        Replacement.newBuilder()
            .setName(config.name())
            .setAddress(config.address())
            .setSameAddress(true)
            .build();
    askLeader(voter -> voter.replace(request));
  }

  /** On any other voter: whether a leader says that it has no seat. Silence says nothing. */
  boolean isLost(Peer self) {
    return askLeader(voter -> voter.confirmSeat(self))
        .getResult()
        .getRefusal()
        .getCode()
        .equals(SEAT_LOST);
  }

  /** Whether there are enough voters for one to be replaced. */
  boolean canReplace() {
    return config.addresses().size() >= FEWEST_VOTERS;
  }

  /** On a voter that isn't running: whether the others commit without it, and miss no entry. */
  boolean othersGoOn() {
    LeaderReply reply = askLeader(voter -> voter.submit(Replica.TICK));
    return reply.hasResult() && !reply.getResult().hasRefusal();
  }

  /** Has the leader append a command, if there is one. */
  void submit(Command command) {
    var _ = askLeader(voter -> voter.submit(command));
  }

  /** On the leader. Returns false if the caller should ask again. */
  boolean confirm(Replica replica, Peer peer) {
    RaftPeerId id = RaftPeerId.valueOf(peer.getId());
    RaftConfiguration voters = replica.division().getRaftConf();
    if (voters.getPeer(id) != null) {
      return true;
    }
    // A new entry shows that this leader is not deposed, and that these voters are committed.
    if (replica.submit(Replica.TICK).join().isEmpty()
        || !voters.equals(replica.division().getRaftConf())) {
      return false;
    }
    throw Refusals.conflict(SEAT_LOST, "Voter " + id + " has no seat.");
  }

  /** On the leader. Returns false if the caller should ask again. */
  boolean replace(Replica replica, Replacement request) throws IOException {
    VoterStatus newcomer = statusAt(request.getAddress());
    List<Peer> voters = replica.voters();
    if (voters.contains(newcomer.getPeer())) {
      boolean done =
          voters.stream()
              .noneMatch(
                  peer -> isNamed(peer, request.getName()) && !peer.equals(newcomer.getPeer()));
      if (done && newcomer.getFounder() && !newcomer.getName().equals(request.getName())) {
        // It replaced nobody, so this is no repeat.
        throw Refusals.noSuchVoter(request.getName());
      }
      if (done) {
        return replica.division().getRaftConf().getPreviousPeers().isEmpty();
      }
    }
    if (newcomer.getState() != VoterStatus.State.JOINING) {
      // It may count on a change that a later leader abandoned. It will soon start afresh.
      if (!voters.contains(newcomer.getPeer())
          && newcomer.getVotersList().stream().anyMatch(voters::contains)) {
        return false;
      }
      throw Refusals.conflict(
          "NOT_A_NEW_VOTER",
          "The node at " + request.getAddress() + " was not started on an empty folder.");
    }
    Peer old =
        voters.stream()
            .filter(peer -> isNamed(peer, request.getName()))
            .filter(
                peer -> !request.getSameAddress() || peer.getAddress().equals(request.getAddress()))
            .findFirst()
            .orElseThrow(() -> Refusals.noSuchVoter(request.getName()));
    if (voters.stream().anyMatch(peer -> !peer.equals(old) && isNamed(peer, newcomer.getName()))) {
      throw Refusals.conflict(
          "VOTER_NAME_IN_USE", "Another voter is named '" + newcomer.getName() + "'.");
    }
    if (voters.size() < FEWEST_VOTERS) {
      throw Refusals.conflict(
          "TOO_FEW_VOTERS",
          "A voter can be replaced only among three or more. Restore a backup instead.");
    }
    List<Peer> wanted =
        voters.stream().map(peer -> peer.equals(old) ? newcomer.getPeer() : peer).toList();
    boolean changed = replica.changeVoters(voters, wanted);
    if (changed) {
      LOG.info("Voter {} has taken the seat of {}", newcomer.getPeer().getId(), old.getId());
    }
    return changed;
  }

  /** The leader's reply, or an empty one if none answers. */
  private LeaderReply askLeader(
      Function<CatalogVoterGrpc.CatalogVoterBlockingStub, LeaderReply> question) {
    List<String> addresses = new ArrayList<>(config.addresses().values());
    for (int next = 0; next < addresses.size(); next++) {
      try {
        LeaderReply reply = question.apply(voter(addresses.get(next)));
        if (reply.hasResult()) {
          return reply;
        }
        for (Peer peer : reply.getVotersList()) {
          if (!addresses.contains(peer.getAddress())) {
            addresses.add(peer.getAddress());
          }
        }
      } catch (RuntimeException e) {
        LOG.debug("No word on a seat from {}", addresses.get(next), e);
      }
    }
    return LeaderReply.getDefaultInstance();
  }

  private VoterStatus statusAt(String address) {
    try {
      // The operator may have started it only a moment ago.
      return voter(address)
          .withWaitForReady()
          .withDeadlineAfter(15, TimeUnit.SECONDS)
          .getStatus(Command.None.getDefaultInstance());
    } catch (StatusRuntimeException | IllegalArgumentException e) {
      throw SpinecutException.unavailable(
          "NODE_UNREACHABLE", "No catalog node answers at " + address + ": " + e.getMessage());
    }
  }

  private CatalogVoterGrpc.CatalogVoterBlockingStub voter(String address) {
    return CatalogVoterGrpc.newBlockingStub(channels.apply(address))
        .withDeadlineAfter(5, TimeUnit.SECONDS);
  }

  private static boolean isNamed(Peer peer, String name) {
    return PeerIds.name(peer.getId()).equals(name);
  }
}
