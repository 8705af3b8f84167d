package io.spinecut.cluster.catalog;

import com.google.common.collect.Iterators;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import io.spinecut.cluster.catalog.proto.BackupPage;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc;
import io.spinecut.cluster.catalog.proto.CatalogVoterGrpc.CatalogVoterBlockingStub;
import io.spinecut.cluster.catalog.proto.Command;
import io.spinecut.cluster.catalog.proto.OwnBackup;
import io.spinecut.cluster.catalog.proto.Peer;
import io.spinecut.cluster.catalog.proto.Replacement;
import io.spinecut.cluster.catalog.proto.Result;
import io.spinecut.cluster.catalog.proto.Token;
import io.spinecut.cluster.catalog.proto.VoterStatus;
import io.spinecut.cluster.catalog.state.BackupFile;
import io.spinecut.cluster.catalog.state.CatalogState;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.catalog.state.TokenTable;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.security.Tokens;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What an operator does to the voters. It talks to them directly, so it works with no leader. */
public final class CatalogAdmin {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogAdmin.class);
  private static final Command.None NONE = Command.None.getDefaultInstance();
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration ANSWER = Duration.ofSeconds(2);
  private static final Duration FIRST_ANSWER = Duration.ofSeconds(10);

  private final Function<String, Channel> channels;
  private final VoterAddresses voters;
  private final Duration firstAnswer;
  private final LeaderCalls calls;

  /** For a command, whose first call also pays for its process's first handshake. */
  public CatalogAdmin(Channels channels, List<String> addresses) {
    this(channels, new VoterAddresses(addresses), FIRST_ANSWER);
  }

  /** For a running node. */
  public CatalogAdmin(Channels channels, VoterAddresses voters) {
    this(channels, voters, ANSWER);
  }

  private CatalogAdmin(Channels channels, VoterAddresses voters, Duration firstAnswer) {
    this.channels = channels::get;
    this.voters = voters;
    this.firstAnswer = firstAnswer;
    calls = new LeaderCalls(this.channels, voters);
  }

  /**
   * Each voter's word, by address, unless the leader finds it behind. The voters are those that the
   * most advanced one names, and any other that answers at a given address. It takes 2 s if one of
   * them hangs.
   */
  public List<VoterStatus> status() {
    return askEveryVoter(CatalogVoterBlockingStub::getStatus);
  }

  /** The same, without nodes that wait at an address where there is no seat. */
  public List<VoterStatus> statusOfSeats() {
    List<VoterStatus> all = status();
    List<String> seated = seats(all).stream().map(Peer::getAddress).toList();
    return all.stream()
        .filter(voter -> seated.isEmpty() || seated.contains(voter.getPeer().getAddress()))
        .toList();
  }

  /**
   * The tokens that some voter's log has and none has revoked, if a majority answer, and otherwise
   * none. It needs no leader.
   */
  List<Token> tokensOfMajority() {
    List<VoterStatus> all = statusOfSeats();
    int majority = all.size() / 2 + 1;
    List<VoterStatus> withLogs = all.stream().filter(CatalogAdmin::hasLog).toList();
    if (withLogs.size() < majority) {
      return List.of();
    }
    List<Result> answers = withLogs.stream().flatMap(voter -> ownTokens(voter).stream()).toList();
    if (answers.size() < majority || answers.stream().anyMatch(Result::hasRefusal)) {
      return List.of();
    }
    Map<String, Token> tokens = new HashMap<>();
    for (Result answer : answers) {
      for (Token token : answer.getTokensList()) {
        tokens.merge(token.getId(), token, (one, other) -> one.getRevoked() ? one : other);
      }
    }
    return tokens.values().stream().filter(token -> !token.getRevoked()).toList();
  }

  private static boolean hasLog(VoterStatus voter) {
    return voter.getState() != VoterStatus.State.UNREACHABLE
        && voter.getState() != VoterStatus.State.JOINING;
  }

  private Optional<Result> ownTokens(VoterStatus voter) {
    try {
      return Optional.of(
          CatalogVoterGrpc.newBlockingStub(channels.apply(voter.getPeer().getAddress()))
              .withDeadlineAfter(FIRST_ANSWER.toMillis(), TimeUnit.MILLISECONDS)
              .listOwnTokens(NONE));
    } catch (StatusRuntimeException awayOrOlder) {
      return Optional.empty();
    }
  }

  /**
   * Lets a bare majority recover without the other voters, for the next minute. If one of that
   * majority has an old disk, commits are lost. Returns the status of each voter.
   */
  public List<VoterStatus> override() {
    List<VoterStatus> answers =
        askEveryVoter((voter, none) -> voter.withWaitForReady().overrideGate(none));
    long told = answers.stream().filter(CatalogAdmin::hasLog).count();
    if (told <= seats(answers).size() / 2) {
      throw SpinecutException.unavailable(
          "CATALOG_UNAVAILABLE", "Too few voters answered for the override to help: " + told + ".");
    }
    return answers;
  }

  /**
   * Gives the seat of the voter with this name to the one that was started on an empty folder at
   * this address, and returns when that one has caught up. Repeating it is safe.
   */
  public void replace(String name, String address) {
    Replacement request = Replacement.newBuilder().setName(name).setAddress(address).build();
    // A catalog that is tried out where a voter once was must not seat the newcomer.
    var _ = tick();
    LeaderCalls own =
        voters.seats().isEmpty()
            ? calls
            : new LeaderCalls(channels, new VoterAddresses(voters.seats()));
    Refusals.orThrow(own.call(PATIENCE, (voter, replies) -> voter.replace(request, replies)));
  }

  private Result tick() {
    return tick(Command.newBuilder());
  }

  private Result tick(Command.Builder command) {
    Command tick = command.setTick(NONE).build();
    return calls.call(PATIENCE, (voter, replies) -> voter.submit(tick, replies));
  }

  /**
   * Lets a catalog that has gone back in time go on from the state that it has, under the rules for
   * a restored one. Refuses with {@code NOT_ROLLED_BACK} if it has not stopped.
   */
  public void acceptLoss() {
    if (objection(status()).isPresent()) {
      var _ = askEveryVoter(CatalogVoterBlockingStub::waiveObjection);
    }
    Command accept =
        Command.newBuilder().setRequestId(UUID.randomUUID().toString()).setAcceptLoss(NONE).build();
    Refusals.orThrow(calls.call(PATIENCE, (voter, replies) -> voter.submit(accept, replies)));
  }

  /** Why the catalog has stopped, by the word of the voter that has got furthest. */
  public static Optional<String> rollback(List<VoterStatus> voters) {
    return voters.stream()
        .max(
            Comparator.comparing(CatalogAdmin::counts)
                .thenComparingLong(VoterStatus::getAppliedIndex))
        .map(VoterStatus::getRollback)
        .filter(why -> !why.isEmpty())
        .or(() -> objection(voters));
  }

  private static Optional<String> objection(List<VoterStatus> voters) {
    return voters.stream()
        .map(VoterStatus::getObjection)
        .filter(why -> !why.isEmpty() && leader(voters).isEmpty())
        .findFirst();
  }

  /** A deposed leader may not know it yet, so the latest term decides. */
  public static Optional<VoterStatus> leader(Collection<VoterStatus> voters) {
    return voters.stream()
        .filter(voter -> voter.getState() == VoterStatus.State.LEADER)
        .max(Comparator.comparingLong(VoterStatus::getTerm));
  }

  public static boolean counts(VoterStatus voter) {
    return voter.getState() == VoterStatus.State.LEADER
        || voter.getState() == VoterStatus.State.FOLLOWER;
  }

  /** Makes a token for the user {@code admin} and returns its secret. */
  public String newAdminToken() {
    String secret = Tokens.generate();
    var token =
        Token.newBuilder()
            .setUser("admin")
            .setRole(Token.Role.ADMIN)
            .setHash(TokenTable.hash(secret));
    Command add =
        Command.newBuilder().setAddToken(token).setSenderFormat(CatalogState.FORMAT).build();
    Refusals.orThrow(calls.call(PATIENCE, (voter, replies) -> voter.submit(add, replies)));
    return secret;
  }

  /** Saves everything acknowledged before this call. The file appears whole or not at all. */
  public void backup(Path file) throws IOException {
    backupUnconfirmed(file).ifPresent(this::confirmBackup);
  }

  /**
   * The same for a file that has yet to reach the operator. Returns its revision, if the catalog's
   * format notes backups.
   */
  public Optional<Long> backupUnconfirmed(Path file) throws IOException {
    Refusals.orThrow(tick());
    List<Long> revision = new ArrayList<>();
    save(
        file,
        Iterators.transform(
            CatalogVoterGrpc.newBlockingStub(channels.apply(calls.leader())).backup(NONE),
            page -> {
              BackupFile.revisionIn(page).ifPresent(revision::add);
              return page;
            }));
    return revision.stream().findFirst();
  }

  /** The file is whole even if this fails, and its versions are kept as those of any backup are. */
  private void confirmBackup(long revision) {
    try {
      Refusals.orThrow(tick(Command.newBuilder().setBackedUp(revision)));
    } catch (SpinecutException e) {
      LOG.warn("The backup is saved, but the catalog couldn't be told: {}", e.getMessage());
    }
  }

  /**
   * Saves what one voter has, which may be what the others lost when they went back in time. Unless
   * the loss is accepted, it refuses with {@code LOG_DAMAGED} if that one could not read all of its
   * log.
   */
  public void backup(Path file, String voter, boolean acceptLoss) throws IOException {
    String address =
        status().stream()
            .filter(each -> each.getName().equals(voter))
            .filter(each -> each.getState() != VoterStatus.State.JOINING)
            .findFirst()
            .orElseThrow(() -> Refusals.noSuchVoter(voter))
            .getPeer()
            .getAddress();
    OwnBackup request = OwnBackup.newBuilder().setAcceptLoss(acceptLoss).build();
    save(file, CatalogVoterGrpc.newBlockingStub(channels.apply(address)).backupOwn(request));
  }

  private static void save(Path file, Iterator<BackupPage> pages) throws IOException {
    try {
      BackupFile.write(file, pages);
    } catch (StatusRuntimeException e) {
      throw RpcErrors.fromStatus(e);
    }
  }

  private interface Question
      extends BiFunction<CatalogVoterBlockingStub, Command.None, VoterStatus> {}

  private List<VoterStatus> askEveryVoter(Question question) {
    List<String> addresses = voters.likely();
    Map<String, VoterStatus> answers = ask(addresses, question, firstAnswer);
    List<Peer> seats = seats(answers.values());
    List<String> seated = seats.stream().map(Peer::getAddress).toList();
    answers.putAll(
        ask(seated.stream().filter(each -> !addresses.contains(each)).toList(), question, ANSWER));
    for (Peer seat : seats) {
      answers.putIfAbsent(seat.getAddress(), unreachable(seat));
    }
    if (seats.isEmpty()) {
      for (String address : addresses) {
        answers.putIfAbsent(address, unreachable(Peer.newBuilder().setAddress(address).build()));
      }
    }
    List<String> behind =
        leader(answers.values()).<List<String>>map(VoterStatus::getBehindList).orElse(List.of());
    return answers.values().stream()
        .map(voter ->
            voter.getState() == VoterStatus.State.FOLLOWER
                    && behind.contains(voter.getPeer().getId())
                ? voter.toBuilder().setState(VoterStatus.State.BEHIND).build()
                : voter)
        .sorted(
            Comparator.comparing(VoterStatus::getName)
                .thenComparing(status -> status.getPeer().getAddress()))
        .toList();
  }

  private static List<Peer> seats(Collection<VoterStatus> answers) {
    return answers.stream()
        .filter(answer -> answer.getVotersCount() > 0)
        .max(Comparator.comparingLong(VoterStatus::getAppliedIndex))
        .map(VoterStatus::getVotersList)
        .orElse(List.of());
  }

  /** The answers of those that gave one. Once one has, the others have little time left. */
  private Map<String, VoterStatus> ask(
      Collection<String> targets, Question question, Duration patience) {
    Map<String, CompletableFuture<VoterStatus>> pending = new HashMap<>();
    VoterStatus none = VoterStatus.getDefaultInstance();
    CompletableFuture<Void> first = new CompletableFuture<>();
    for (String address : targets) {
      CatalogVoterBlockingStub voter =
          CatalogVoterGrpc.newBlockingStub(channels.apply(address))
              .withDeadlineAfter(patience.toMillis(), TimeUnit.MILLISECONDS);
      CompletableFuture<VoterStatus> asked =
          CompletableFuture.supplyAsync(
              () -> question.apply(voter, NONE), Thread::startVirtualThread);
      CompletableFuture<VoterStatus> answer = asked.exceptionally(_ -> none);
      var _ = asked.thenRun(() -> first.complete(null));
      var _ =
          first.thenRun(
              () -> answer.completeOnTimeout(none, ANSWER.toMillis(), TimeUnit.MILLISECONDS));
      pending.put(address, answer);
    }
    Map<String, VoterStatus> answers = new HashMap<>();
    pending.forEach((address, answer) -> answers.put(address, answer.join()));
    answers.values().removeIf(answer -> !answer.hasPeer());
    return answers;
  }

  private static VoterStatus unreachable(Peer peer) {
    return VoterStatus.newBuilder().setName(PeerIds.name(peer.getId())).setPeer(peer).build();
  }
}
