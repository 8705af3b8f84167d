package io.spinecut.cluster.api;

import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.queries.FollowUps;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.query.model.Page;
import java.io.IOException;

/** A past query's parameters, and further questions about the version that it read. */
record FollowUpRoutes(FollowUps followUps) {
  void addTo(Routes routes) {
    routes.add(HandlerType.GET, "/v1/queries/{id}/parameters", Role.READ, this::parameters);
    routes.add(HandlerType.POST, "/v1/queries/{id}/follow-up", Role.READ, this::followUp);
  }

  private void parameters(Context context, Caller caller) throws IOException {
    QueryEntry entry = followUps.find(caller.user(), QueryRoutes.id(context));
    Intake.reserveBody(context, entry.getOptions().size());
    String json =
        Json.MAPPER
            .writer()
            .with(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
            .writeValueAsString(FollowUps.parametersOf(entry).values());
    context.contentType("application/json").result(json);
  }

  private void followUp(Context context, Caller caller) throws IOException {
    JsonNode body = Requests.body(context, "query", "offset", "limit", "whole");
    String text = QueryRoutes.text(body);
    var page =
        new Page(
            Requests.number(body, "offset", 0, QueryRoutes.MAX_PAGE_OFFSET).orElse(0),
            (int) Requests.number(body, "limit", 0, Page.MAX_LIMIT).orElse(Page.FIRST.limit()),
            Requests.flag(body, "whole"));
    QueryEntry entry = followUps.find(caller.user(), QueryRoutes.id(context));
    QueryRoutes.audit(context, entry);
    Guard.audit(context, "query", text);
    String answer = followUps.answer(entry, text, page, () -> Guard.isAbandoned(context));
    Json.reply(context, 200, Json.object().putRawValue("answer", new RawValue(answer)));
  }
}
