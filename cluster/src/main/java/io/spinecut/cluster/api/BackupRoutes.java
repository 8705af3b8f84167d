package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.backup.Backups;
import io.spinecut.cluster.backup.FolderStep;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Takes, lists, verifies and restores backups. */
public final class BackupRoutes {
  /** The member of a body that brings what a client has read from its folder. */
  static final String ANSWERS = "answers";

  private static final String BACKUPS = "/v1/backups";
  private static final String TARGET = "target";
  private static final String BACKUP = "backup";
  private static final String CANCEL = "cancel";

  private final Backups backups;
  private final Tickets tickets;

  public BackupRoutes(Backups backups, Tickets tickets) {
    this.tickets = tickets;
    this.backups = backups;
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.POST, BACKUPS, Role.ADMIN, this::take);
    routes.add(HandlerType.POST, BACKUPS + "/list", Role.ADMIN, this::list);
    routes.add(HandlerType.POST, BACKUPS + "/verify", Role.ADMIN, this::verify);
    routes.add(HandlerType.POST, BACKUPS + "/restore", Role.ADMIN, this::restoreAll);
    routes.add(HandlerType.POST, "/v1/documents/{name}/restore", Role.ADMIN, this::restoreOne);
  }

  private void take(Context context, Caller caller) throws IOException {
    JsonNode body = Requests.body(context, TARGET, "keep", ANSWERS, CANCEL);
    int keep = (int) Requests.number(body, "keep", 1, Integer.MAX_VALUE).orElse(0);
    Guard.audit(context, "keep", keep);
    submit(context, caller, body, new Backups.Take(keep));
  }

  private void list(Context context, Caller caller) throws IOException {
    submit(context, caller, Requests.body(context, TARGET, ANSWERS, CANCEL), new Backups.ListAll());
  }

  private void verify(Context context, Caller caller) throws IOException {
    JsonNode body = Requests.body(context, TARGET, BACKUP, ANSWERS, CANCEL);
    submit(context, caller, body, new Backups.Verify(backup(body)));
  }

  private void restoreAll(Context context, Caller caller) throws IOException {
    JsonNode body = Requests.body(context, TARGET, BACKUP, ANSWERS, CANCEL);
    submit(context, caller, body, new Backups.RestoreAll(backup(body)));
  }

  private void restoreOne(Context context, Caller caller) throws IOException {
    JsonNode body = Requests.body(context, TARGET, BACKUP, ANSWERS, CANCEL);
    String document = Requests.documentToStore(context.pathParam("name"), caller);
    Guard.audit(context, "document", document);
    submit(context, caller, body, new Backups.RestoreOne(backup(body), document));
  }

  private static String backup(JsonNode body) {
    return body.hasNonNull(BACKUP)
        ? Requests.name("a backup's ID", Requests.text(body, BACKUP))
        : "";
  }

  private void submit(Context context, Caller caller, JsonNode body, Backups.Action action) {
    Requests.allowOnly(context, "wait");
    String key = context.header("Idempotency-Key");
    if (key == null) {
      throw bad(
          "send an 'Idempotency-Key', and repeat the request under it while the reply is 202");
    }
    String target = Requests.text(body, TARGET);
    var request =
        new Backups.Request(
            caller.user(), Requests.name("an Idempotency-Key", key), target, action);
    if (isCancelled(body)) {
      Guard.audit(context, CANCEL, true);
      ObjectNode reply =
          Json.object().put("state", backups.callOff(request) ? "cancelled" : "done");
      reply.putArray("backups");
      Json.reply(context, 200, reply);
      return;
    }
    var waiter =
        new Backups.Waiter() {
          @Override
          public <T> T carryOut(Function<Catalog, T> change) {
            return tickets.carryOut(context, change);
          }
        };
    Backups.State state =
        backups.submit(request, answers(body), waiter, QueryRoutes.waitOf(context));
    Guard.audit(context, TARGET, target);
    switch (state) {
      case Backups.Running running -> Json.reply(context, 202, json(running));
      case Backups.Summary summary -> {
        Guard.audit(context, BACKUP, summary.backup());
        Json.reply(context, 200, json(summary));
      }
    }
  }

  private static boolean isCancelled(JsonNode body) {
    if (body.hasNonNull(CANCEL) && !body.get(CANCEL).isBoolean()) {
      throw bad("'cancel' is true or false");
    }
    return body.path(CANCEL).booleanValue();
  }

  private static Map<String, Optional<ByteString>> answers(JsonNode body) {
    Map<String, Optional<ByteString>> answers = new HashMap<>();
    if (body.hasNonNull(ANSWERS) && !body.get(ANSWERS).isObject()) {
      throw bad("'answers' is an object, with a member for each step");
    }
    for (var answer : body.path(ANSWERS).properties()) {
      JsonNode value = answer.getValue();
      answers.put(
          answer.getKey(),
          value.equals(BooleanNode.FALSE) ? Optional.empty() : Optional.of(decode(value)));
    }
    return answers;
  }

  private static ByteString decode(JsonNode answer) {
    try {
      if (answer.isTextual()) {
        return UnsafeByteOperations.unsafeWrap(Base64.getDecoder().decode(answer.textValue()));
      }
    } catch (IllegalArgumentException e) {
      // It is refused below.
    }
    throw bad("a step's answer is bytes in base64, or false");
  }

  private static SpinecutException bad(String message) {
    return SpinecutException.invalid("BAD_REQUEST", message);
  }

  private static ObjectNode json(Backups.Running running) {
    ObjectNode json = Json.object().put("state", "running");
    json.putObject("progress")
        .put("stage", running.progress().stage())
        .put("doneBytes", running.progress().doneBytes())
        .put("totalBytes", running.progress().totalBytes());
    var steps = json.putArray("steps");
    running.steps().forEach((id, step) -> steps.add(json(step).put("id", id)));
    return json;
  }

  private static ObjectNode json(FolderStep step) {
    return switch (step) {
      case FolderStep.ListFiles list ->
          step("list", list.folder() + "/" + list.start())
              .put("after", list.after())
              .put("limit", list.limit());
      case FolderStep.Read read ->
          step("read", read.path()).put("offset", read.offset()).put("length", read.length());
      case FolderStep.Write write ->
          step("write", write.path())
              .put("temporary", write.temporary())
              .put("offset", write.offset())
              .put("last", write.last())
              .put("data", Base64.getEncoder().encodeToString(write.data().toByteArray()));
      case FolderStep.Delete delete -> step("delete", delete.path());
    };
  }

  private static ObjectNode step(String action, String path) {
    return Json.object().put("action", action).put("path", path);
  }

  private static ObjectNode json(Backups.Summary summary) {
    ObjectNode json = Json.object().put("state", "done");
    if (!summary.backup().isEmpty()) {
      json.put(BACKUP, summary.backup())
          .put("documents", summary.documents())
          .put("versions", summary.versions())
          .put("bytes", summary.bytes())
          .put("copiedBytes", summary.copiedBytes());
    }
    summary.backups().forEach(json.putArray("backups")::add);
    summary.made().ifPresent(it -> json.set("restored", Json.of(it)));
    return json;
  }
}
