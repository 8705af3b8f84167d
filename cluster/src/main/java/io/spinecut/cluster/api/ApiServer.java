package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import io.javalin.http.staticfiles.Location;
import io.javalin.util.JavalinException;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.security.AuditLog;
import io.spinecut.cluster.security.Caller;
import io.spinecut.tree.SpinecutException;
import io.spinecut.tree.SpinecutException.Kind;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.LocalConnector;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link Routes} over HTTP: checks the token, runs the handler, maps errors and audits. */
public final class ApiServer implements AutoCloseable {
  /** Where to listen; with TLS if there is a key. */
  public record Listener(String host, int port, @Nullable KeyManager key) {}

  /** {@code callers} gives the holder of a live token. */
  public record Guard(Function<String, Optional<Caller>> callers, AuditLog audit) {}

  /** The console's files, on the class path. They hold no data, so they need no token. */
  private static final String CONSOLE = "/console";

  private static final String AUDIT_FIELDS = "spinecut.audit";
  private static final String BEARER = "Bearer ";

  /** The largest buffer that Jetty pools. Uploads need a large one. */
  private static final int INPUT_BUFFER_BYTES = 64 << 10;

  private static final long IDLE_MILLIS = 120_000;
  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);

  private final Listener listener;
  private final Guard guard;
  private final Routes routes;
  private final Javalin javalin;

  public ApiServer(Listener listener, Guard guard, Routes routes, BooleanSupplier ready) {
    this.listener = listener;
    this.guard = guard;
    this.routes = routes;
    this.javalin = Javalin.create(config -> configure(config, ready));
    try {
      javalin.start();
    } catch (JavalinException e) {
      throw new SpinecutException(
          Kind.INVALID,
          "CANNOT_LISTEN",
          "cannot serve the API on "
              + listener.host()
              + ":"
              + listener.port()
              + ": "
              + e.getCause(),
          e);
    }
    open(javalin.jettyServer().server());
  }

  /**
   * Javalin builds some shared values on its first request, with no lock, so two first requests can
   * fail. One from within the process goes through before any connection is accepted.
   */
  private static void open(Server server) {
    LocalConnector local = new LocalConnector(server);
    try {
      local.start();
      local.getResponse("GET /ready HTTP/1.0\r\n\r\n", IDLE_MILLIS, TimeUnit.MILLISECONDS);
      local.stop();
    } catch (Exception e) {
      throw new IllegalStateException("the API failed its first request", e);
    }
    ((ServerConnector) server.getConnectors()[0]).setAccepting(true);
  }

  public URI url() {
    String scheme = listener.key() == null ? "http://" : "https://";
    return URI.create(scheme + Channels.address(listener.host(), javalin.port()));
  }

  /** Everything that it serves but health, readiness and the console's files. */
  public Routes routes() {
    return routes;
  }

  /** Adds a field to the request's line in the audit log. */
  public static void audit(Context context, String field, Object value) {
    Map<String, Object> fields = context.attribute(AUDIT_FIELDS);
    if (fields != null) {
      fields.put(field, value);
    }
  }

  /**
   * For a reply of unknown length. It goes in chunks even to a client that asked for the connection
   * to be closed, where Jetty would let a break look like the end.
   */
  static OutputStream stream(Context context, String type) throws IOException {
    if (context.protocol().equals("HTTP/1.1")) {
      context.header("Transfer-Encoding", "chunked");
    }
    return context.contentType(type).res().getOutputStream();
  }

  private void configure(JavalinConfig config, BooleanSupplier ready) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.concurrency.useVirtualThreads = true;
    config.http.compressionStrategy = CompressionStrategy.NONE;
    config.jetty.addConnector(this::connector);
    config.jetty.modifyServer(server -> server.setErrorHandler(ApiServer::replyMalformed));
    config.routes.before(context ->
        context
            .header("X-Content-Type-Options", "nosniff")
            .header("Cache-Control", "no-store")
            .header("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'"));
    // Left to itself, Javalin answers 200 to a HEAD of any route.
    for (HandlerType method : List.of(HandlerType.GET, HandlerType.HEAD)) {
      config.routes.addHttpHandler(method, "/health", ApiServer::replyHealthy);
      config.routes.addHttpHandler(method, "/ready", context -> replyReady(context, ready));
    }
    for (Routes.Route route : routes.all()) {
      config.routes.addHttpHandler(route.method(), route.path(), context -> serve(route, context));
      if (route.method().equals(HandlerType.GET)) {
        config.routes.head(route.path(), context -> context.status(405).header("Allow", "GET"));
      }
    }
    if (ApiServer.class.getResource(CONSOLE + "/index.html") != null) {
      config.staticFiles.add(CONSOLE, Location.CLASSPATH);
    }
    config.routes.exception(Exception.class, (e, context) -> replyError(context, errorOf(e)));
    config.routes.exception(
        HttpResponseException.class, (e, context) -> replyError(context, errorOf(e)));
  }

  private ServerConnector connector(Server server, HttpConfiguration http) {
    http.setSendServerVersion(false);
    http.setInputBufferSize(INPUT_BUFFER_BYTES);
    SslContextFactory.Server tls = null;
    if (listener.key() != null) {
      tls = new SslContextFactory.Server();
      try {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(new KeyManager[] {listener.key()}, null, null);
        tls.setSslContext(context);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("cannot set up TLS", e);
      }
      // There is one certificate, and it is for the client to match it with the host's name.
      http.addCustomizer(new SecureRequestCustomizer(false));
    }
    HttpConnectionFactory connections = new HttpConnectionFactory(http);
    // With the default of 8 KB, an upload spends much of its time in system calls.
    connections.setInputBufferSize(64 << 10);
    ServerConnector connector = new ServerConnector(server, tls, connections);
    connector.setHost(listener.host());
    connector.setPort(listener.port());
    connector.setIdleTimeout(IDLE_MILLIS);
    connector.setAcceptQueueSize(1_024);
    connector.setAccepting(false);
    return connector;
  }

  private void serve(Routes.Route route, Context context) {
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
      SpinecutException error = errorOf(e);
      replyError(context, error);
      refusal = error.code();
    }
    boolean changes = !route.method().equals(HandlerType.GET);
    boolean takesData = route.path().endsWith("/content") || route.path().endsWith("/backup");
    if (changes || takesData || fields.size() > plainFields) {
      fields.put("status", context.statusCode());
      if (refusal != null) {
        fields.put("error", refusal);
      }
      guard.audit().record(fields);
    }
  }

  private Caller authenticate(Context context) {
    String header = context.header("Authorization");
    if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
      throw new SpinecutException(
          Kind.UNAUTHENTICATED, "TOKEN_MISSING", "send 'Authorization: Bearer TOKEN'");
    }
    return guard
        .callers()
        .apply(header.substring(BEARER.length()).strip())
        .orElseThrow(() ->
            new SpinecutException(
                Kind.UNAUTHENTICATED, "TOKEN_INVALID", "the token is unknown or revoked"));
  }

  private static SpinecutException errorOf(Throwable failure) {
    return switch (failure) {
      case HttpResponseException e when e.getStatus() == 404 ->
          new SpinecutException(Kind.NOT_FOUND, "NO_SUCH_ROUTE", "there is no such request");
      case HttpResponseException e ->
          SpinecutException.invalid("BAD_REQUEST", String.valueOf(e.getMessage()));
      case IOException e ->
          SpinecutException.unavailable("CONNECTION_BROKEN", "the request broke off: " + e);
      default -> RpcErrors.fromStatus(failure);
    };
  }

  private static void replyError(Context context, SpinecutException error) {
    if (error.kind() == Kind.INTERNAL) {
      LOG.error("a request failed", error);
    }
    if (context.res().isCommitted()) {
      // Part of a streamed reply has gone. Ending it in order would pass that part off as whole.
      ServletContextRequest.getServletContextRequest(context.req())
          .getServletChannel()
          .abort(error);
      return;
    }
    context.res().resetBuffer();
    int status =
        switch (error.kind()) {
          case INVALID -> 400;
          case UNAUTHENTICATED -> 401;
          case FORBIDDEN -> 403;
          case NOT_FOUND -> 404;
          case CONFLICT, CANCELLED -> 409;
          case EXPIRED -> 410;
          case OVERLOADED -> 429;
          case INTERNAL -> 500;
          case UNAVAILABLE, CORRUPT -> 503;
        };
    if (status == 401) {
      context.header("WWW-Authenticate", "Bearer");
    }
    Json.reply(context, status, errorBody(error));
  }

  /** For a request that Jetty refuses before it reaches a route, such as one with a bad path. */
  private static boolean replyMalformed(Request request, Response response, Callback callback) {
    String reason = String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE));
    SpinecutException error =
        response.getStatus() < 500
            ? SpinecutException.invalid("BAD_REQUEST", reason)
            : SpinecutException.unavailable("CONNECTION_BROKEN", "the request broke off");
    response.setStatus(error.retryable() ? 503 : response.getStatus());
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
    Content.Sink.write(response, true, errorBody(error).toString(), callback);
    return true;
  }

  private static ObjectNode errorBody(SpinecutException error) {
    ObjectNode body = Json.object();
    body.putObject("error")
        .put("code", error.code())
        .put("message", error.getMessage())
        .put("retryable", error.retryable());
    return body;
  }

  private static void replyReady(Context context, BooleanSupplier ready) {
    if (!ready.getAsBoolean()) {
      throw SpinecutException.unavailable("NOT_READY", "not in touch with the catalog");
    }
    replyHealthy(context);
  }

  private static void replyHealthy(Context context) {
    Json.reply(context, 200, Json.object().put("status", "ok"));
  }

  @Override
  public void close() {
    javalin.stop();
  }
}
