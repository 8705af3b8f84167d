package io.spinecut.cluster.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpStatus;
import io.spinecut.cluster.catalog.CallerDeadline;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.catalog.state.TokenTable;
import io.spinecut.cluster.security.AuditLog;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.jspecify.annotations.Nullable;

/** Runs a route's handler if the caller's token and role allow it, and audits the request. */
public final class Guard {
  private static final String AUDIT_FIELDS = "spinecut.audit";
  private static final String TOKEN_CHECK = "spinecut.token";
  private static final String BEARER = "Bearer ";

  /** These are wanted most when the catalog is away, and neither show nor change a document. */
  private static final Set<String> SERVED_OUT_OF_TOUCH =
      Set.of("/v1/status", "/metrics", "/v1/explain");

  private static final Set<String> TAKING_A_WAIT =
      Set.of("/v1/queries/{id}", "/v1/queries/{id}/result");

  private final Function<String, Optional<Caller>> callers;
  private final Function<String, Optional<Caller>> lastKnownCallers;
  private final Function<String, Optional<String>> likelyUsers;
  private final AuditLog log;

  /** {@code callers} gives the holder of a live token, without waiting. */
  public Guard(Function<String, Optional<Caller>> callers, AuditLog log) {
    this(callers, callers, callers.andThen(caller -> caller.map(Caller::user)), log);
  }

  /**
   * Here {@code callers} may wait. {@code lastKnownCallers} does without the catalog, and so may
   * miss a revocation. {@code likelyUsers} never waits, and only says whose share a request counts
   * against.
   */
  public Guard(
      Function<String, Optional<Caller>> callers,
      Function<String, Optional<Caller>> lastKnownCallers,
      Function<String, Optional<String>> likelyUsers,
      AuditLog log) {
    this.likelyUsers = likelyUsers;
    this.callers = callers;
    this.lastKnownCallers = lastKnownCallers;
    this.log = log;
  }

  static String tokenId(Context context) {
    return TokenTable.id(TokenTable.hash(secret(context)));
  }

  /** Throws once the request's token is revoked or has expired. It outlasts the request. */
  static Runnable tokenCheck(Context context) {
    return Objects.requireNonNull(context.attribute(TOKEN_CHECK));
  }

  /** Throws once the request's token is revoked. What is running may outlast an expiry. */
  static void checkNotRevoked(Context context) {
    try {
      tokenCheck(context).run();
    } catch (SpinecutException e) {
      if (e.code().equals(Refusals.tokenInvalid().code())) {
        throw e;
      }
    }
  }

  /** Whether the client has hung up. It throws if the token is revoked. */
  static boolean isAbandoned(Context context) {
    checkNotRevoked(context);
    return Requests.hasHungUp(context);
  }

  /** When the request's first byte was read. */
  static long arrivedNanos(Context context) {
    return ServletContextRequest.getServletContextRequest(context.req()).getBeginNanoTime();
  }

  /** Adds a field to the request's line in the audit log. */
  static void audit(Context context, String field, Object value) {
    Map<String, Object> fields = context.attribute(AUDIT_FIELDS);
    if (fields != null) {
      fields.put(field, value);
    }
  }

  /** Who seems to have sent this header. It never waits, and grants nothing. */
  Optional<String> likelyUser(String authorization) {
    return secretIn(authorization).flatMap(likelyUsers);
  }

  void serve(Routes.Route route, Context context) {
    if (TAKING_A_WAIT.contains(route.path()) && !route.method().equals(HandlerType.DELETE)) {
      CallerDeadline.run(
          QueryRoutes.catalogDeadlineOf(context), () -> checkAndServe(route, context));
    } else {
      checkAndServe(route, context);
    }
  }

  private void checkAndServe(Routes.Route route, Context context) {
    Caller caller =
        (SERVED_OUT_OF_TOUCH.contains(route.path()) ? lastKnownCallers : callers)
            .apply(secret(context))
            .orElseThrow(Refusals::tokenInvalid);
    Map<String, Object> fields = describe(context, caller);
    int plainFields = fields.size();
    context.attribute(AUDIT_FIELDS, fields);
    String secret = secret(context);
    Runnable tokenCheck =
        () -> {
          if (callers.apply(secret).isEmpty()) {
            throw Refusals.tokenInvalid();
          }
        };
    context.attribute(TOKEN_CHECK, tokenCheck);
    boolean changes = !route.method().equals(HandlerType.GET);
    String refusal = null;
    try {
      if (!caller.role().includes(route.role())) {
        String message = "this needs the role " + route.role() + ", and yours is " + caller.role();
        fields.put("role", caller.role().toString());
        throw new SpinecutException(Kind.FORBIDDEN, "ROLE_TOO_WEAK", message);
      }
      checkMayChange(route, context, caller);
      Conditions.check(route, context);
      if (changes && route.role() != Role.READ) {
        // It may take effect though this process doesn't live to write its last line.
        Map<String, Object> begun = new LinkedHashMap<>(fields);
        begun.put("status", HttpStatus.PROCESSING.getCode());
        // A range changes nothing until its upload commits.
        if (route.method().equals(HandlerType.PUT) && route.path().startsWith("/v1/uploads/")) {
          log.record(begun);
        } else {
          log.recordDurably(begun);
        }
      }
      route.handler().handle(context, caller);
    } catch (IOException | RuntimeException | Error e) {
      refusal = ErrorReplies.send(e, context).code();
    }
    boolean takesData = route.path().endsWith("/content") || route.path().endsWith("/backup");
    if (changes || takesData || fields.size() > plainFields) {
      record(fields, context, refusal);
    }
  }

  /**
   * Here no route can leave it out. A document that the caller doesn't see is left to the handler,
   * which answers as if there were none.
   */
  private static void checkMayChange(Routes.Route route, Context context, Caller caller) {
    if (route.role() == Role.WRITE && route.path().startsWith("/v1/documents/{name}")) {
      String name = context.pathParam("name");
      if (caller.sees(name) && !caller.mayChange(name)) {
        audit(context, "document", name);
        var _ = Requests.documentToStore(name, caller);
      }
    }
  }

  /** Refuses a request that matches no route, which is audited like any other of its method. */
  void refuse(Exception failure, Context context) {
    String refusal = ErrorReplies.send(failure, context).code();
    if (context.method().equals(HandlerType.GET)) {
      return;
    }
    try {
      lastKnownCallers
          .apply(secret(context))
          .ifPresent(caller -> record(describe(context, caller), context, refusal));
    } catch (SpinecutException noKnownToken) {
      // Strangers are left out of the log.
    }
  }

  private static Map<String, Object> describe(Context context, Caller caller) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("user", caller.name());
    fields.put("from", context.req().getRemoteAddr());
    fields.put("request", context.method().name() + " " + context.path());
    return fields;
  }

  private void record(Map<String, Object> fields, Context context, @Nullable String refusal) {
    fields.put("status", context.statusCode());
    if (refusal != null) {
      fields.put("error", refusal);
    }
    log.record(fields);
  }

  private static String secret(Context context) {
    return Optional.ofNullable(context.header("Authorization"))
        .flatMap(Guard::secretIn)
        .orElseThrow(() ->
            new SpinecutException(
                Kind.UNAUTHENTICATED, "TOKEN_MISSING", "send 'Authorization: Bearer TOKEN'"));
  }

  private static Optional<String> secretIn(String header) {
    return header.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? Optional.of(header.substring(BEARER.length()).strip())
        : Optional.empty();
  }
}
