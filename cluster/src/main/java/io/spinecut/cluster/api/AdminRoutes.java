package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.CatalogAdmin;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.state.MemberStates;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.storage.Health;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Members and the catalog's voters. */
public final class AdminRoutes {
  private static final Pattern ADDRESS = Pattern.compile("(\\[[\\w:.]+]|[\\w.-]+):\\d{1,5}");

  private final CatalogView view;
  private final CatalogAdmin voters;
  private final Tickets tickets;
  private final Predicate<Member> isNeeded;
  private final Path scratch;

  /**
   * {@code isNeeded} says of a worker what the catalog can't: whether its disk has files that too
   * few others have. A backup passes through {@code scratch}, so that a broken one is never sent.
   */
  public AdminRoutes(
      CatalogView view,
      CatalogAdmin voters,
      Tickets tickets,
      Predicate<Member> isNeeded,
      Path scratch) {
    this.view = view;
    this.voters = voters;
    this.tickets = tickets;
    this.isNeeded = isNeeded;
    this.scratch = scratch;
  }

  private interface Action {
    void handle(Context context) throws IOException;
  }

  public void addTo(Routes routes) {
    add(routes, HandlerType.PUT, "workers/{id}/drain", context -> drain(context, true));
    add(routes, HandlerType.DELETE, "workers/{id}/drain", context -> drain(context, false));
    add(routes, HandlerType.DELETE, "nodes/{id}", this::forget);
    add(routes, HandlerType.POST, "voters/replace", this::replaceVoter);
    add(routes, HandlerType.GET, "backup", this::backup);
  }

  private static void add(Routes routes, HandlerType method, String path, Action action) {
    routes.add(method, "/v1/admin/" + path, Role.ADMIN, (context, _) -> action.handle(context));
  }

  private void drain(Context context, boolean draining) {
    Member worker = member(context);
    if (worker.getRole() != Member.Role.WORKER) {
      throw SpinecutException.invalid("NOT_A_WORKER", "only a worker can be drained");
    }
    tickets.run(
        context,
        draining
            ? it -> it.setMemberState(worker.getId(), worker.getDiskId(), Member.State.DRAINING)
            : it -> it.undoDrain(worker.getId(), worker.getDiskId()));
    view.refresh();
    Json.reply(
        context,
        200,
        Json.object().put("id", worker.getId()).put("state", draining ? "draining" : "up"));
  }

  private void forget(Context context) {
    String id = id(context);
    if (!view.isGuarded()) {
      MemberStates.checkRetired(member(context), view.placements());
    }
    view.refresh();
    view.member(id).filter(this::awaitsRepair).ifPresent(it -> repairFirst(context, it));
    if (view.member(id)
        .filter(it -> it.getRole() == Member.Role.WORKER)
        .filter(_ -> !Requests.flag(context, "acceptLoss"))
        .filter(isNeeded)
        .isPresent()) {
      throw new SpinecutException(
          SpinecutException.Kind.CONFLICT,
          "WORKER_IN_USE",
          "the worker holds files that three other machines lack, or is silent and may. Drain it,"
              + " and wait until it is drained and no copies are missing. If its disk is gone for"
              + " good, use 'forget --accept-loss'");
    }
    tickets.run(context, it -> it.removeMember(id));
    view.refresh();
    Json.reply(context, 200, Json.object().put("id", id).put("removed", true));
  }

  private boolean awaitsRepair(Member member) {
    return MemberStates.isDead(member)
        && !MemberStates.isDraining(member)
        && Health.of(view, _ -> true).disksInUse().contains(member.getDiskId());
  }

  /** The operator has said that it won't return, so a drain ends the healer's wait for that. */
  private void repairFirst(Context context, Member dead) {
    tickets.run(context, it -> it.drainLostDisk(dead.getId(), dead.getDiskId()));
    throw Refusals.conflict(
        "WORKER_IN_USE",
        "the worker is down, and had copies. It is now draining, so they are made anew at once."
            + " Forget it again when it is drained");
  }

  private void replaceVoter(Context context) throws IOException {
    JsonNode body = Requests.body(context, "name", "address");
    String name = Requests.name("a voter's name", Requests.text(body, "name"));
    String address = Requests.text(body, "address");
    if (!ADDRESS.matcher(address).matches()) {
      throw SpinecutException.invalid("BAD_REQUEST", "'address' is written host:port");
    }
    Guard.audit(context, "voter", name + "@" + address);
    voters.replace(name, address);
    Json.reply(context, 200, Json.object().put("name", name).put("address", address));
  }

  private void backup(Context context) throws IOException {
    Path file = scratch.resolve("backup-" + UUID.randomUUID());
    try {
      // Nothing tells whether the client saves it, so it must displace no other backup.
      var _ = voters.backupUnconfirmed(file);
      Files.copy(file, ApiServer.stream(context, "application/octet-stream"));
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private Member member(Context context) {
    String id = id(context);
    view.refresh();
    return view.member(id).orElseThrow(() -> Refusals.noSuchMember(id));
  }

  private static String id(Context context) {
    return Requests.name("an ID", context.pathParam("id"));
  }
}
