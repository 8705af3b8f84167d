package io.spinecut.cluster.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.security.AuditLog;
import io.spinecut.cluster.security.Caller;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Runs a route's handler if the caller's token and role allow it, and audits the request. */
public final class Guard {
  private static final String AUDIT_FIELDS = "spinecut.audit";
  private static final String BEARER = "Bearer ";

  private final Function<String, Optional<Caller>> callers;
  private final AuditLog log;

  /** {@code callers} gives the holder of a live token. */
  public Guard(Function<String, Optional<Caller>> callers, AuditLog log) {
    this.callers = callers;
    this.log = log;
  }

  /** Adds a field to the request's line in the audit log. */
  static void audit(Context context, String field, Object value) {
    Map<String, Object> fields = context.attribute(AUDIT_FIELDS);
    if (fields != null) {
      fields.put(field, value);
    }
  }

  void serve(Routes.Route route, Context context) {
    Caller caller = authenticate(context);
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("user", caller.user());
    fields.put("from", context.req().getRemoteAddr());
    fields.put("request", route.method().name() + " " + context.path());
    int plainFields = fields.size();
    context.attribute(AUDIT_FIELDS, fields);
    String refusal = null;
    try {
      if (!caller.role().includes(route.role())) {
        String message = "this needs the role " + route.role() + ", and yours is " + caller.role();
        fields.put("role", caller.role().toString());
        throw new SpinecutException(Kind.FORBIDDEN, "ROLE_TOO_WEAK", message);
      }
      route.handler().handle(context, caller);
    } catch (IOException | RuntimeException | Error e) {
      refusal = ErrorReplies.send(e, context).code();
    }
    boolean changes = !route.method().equals(HandlerType.GET);
    boolean takesData = route.path().endsWith("/content") || route.path().endsWith("/backup");
    if (changes || takesData || fields.size() > plainFields) {
      fields.put("status", context.statusCode());
      if (refusal != null) {
        fields.put("error", refusal);
      }
      log.record(fields);
    }
  }

  private Caller authenticate(Context context) {
    String header = context.header("Authorization");
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new SpinecutException(
          Kind.UNAUTHENTICATED, "TOKEN_MISSING", "send 'Authorization: Bearer TOKEN'");
    }
    return callers
        .apply(header.substring(BEARER.length()).strip())
        .orElseThrow(() ->
            new SpinecutException(
                Kind.UNAUTHENTICATED, "TOKEN_INVALID", "the token is unknown or revoked"));
  }
}
