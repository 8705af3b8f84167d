package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.purge.Purger;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import java.io.IOException;
import java.time.Duration;

/** Begins a document's purge, and waits for it. */
public final class PurgeRoutes {
  static final String PURGE = "/v1/documents/{name}/purge";

  private final Purger purger;
  private final Tickets tickets;

  public PurgeRoutes(Purger purger, Tickets tickets) {
    this.purger = purger;
    this.tickets = tickets;
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.POST, PURGE, Role.WRITE, this::begin);
    routes.add(HandlerType.POST, PURGE + "/wait", Role.WRITE, this::goOn);
  }

  private void begin(Context context, Caller caller) throws IOException {
    Requests.allowNoBody(context);
    Requests.allowOnly(context, "wait", Tickets.PARAMETER);
    String name = Requests.document(context.pathParam("name"), caller);
    Duration wait = QueryRoutes.waitOf(context);
    var _ =
        tickets.carryOutOn(context, name, "spinecut purge " + name, it -> Purger.begin(it, name));
    reply(context, name, purger.await(name, wait));
  }

  private void goOn(Context context, Caller caller) throws IOException {
    Requests.allowNoBody(context);
    Requests.allowOnly(context, "wait");
    String name = Requests.document(context.pathParam("name"), caller);
    reply(context, name, purger.await(name, QueryRoutes.waitOf(context)));
  }

  private static void reply(Context context, String name, Purger.State state) {
    ObjectNode json = Json.object().put("document", name);
    switch (state) {
      case Purger.Running running ->
          Json.reply(context, 202, json.put("state", "running").put("stage", running.stage()));
      case Purger.Done done -> {
        done.pending().forEach(json.put("state", "done").putArray("pending")::add);
        Json.reply(context, 200, json);
      }
    }
  }
}
