package io.spinecut.cluster.api;

import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpResponseException;
import io.javalin.http.staticfiles.Location;
import io.javalin.util.JavalinException;
import io.spinecut.cluster.rpc.Channels;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.error.SpinecutException.Kind;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.LocalConnector;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.eclipse.jetty.util.thread.ThreadPool;
import org.jspecify.annotations.Nullable;

/** Serves {@link Routes} over HTTP, each behind the {@link Guard}, and the console. */
public final class ApiServer implements AutoCloseable {
  /** Where to listen; with TLS if there is a key. */
  public record Listener(
      String host, int port, @Nullable KeyManager key, ConsoleFailover failover) {
    /** One that knows of no other coordinator. */
    public Listener(String host, int port, @Nullable KeyManager key) {
      this(host, port, key, new ConsoleFailover(List::of));
    }
  }

  /** The console's files, on the class path. They hold no data, so they need no token. */
  private static final String CONSOLE = "/console";

  /** The largest buffer that Jetty pools. Uploads need a large one. */
  private static final int INPUT_BUFFER_BYTES = 64 << 10;

  private static final long IDLE_MILLIS = 120_000;

  /** Jetty takes a few of them to select and accept, by the number of cores. */
  private static final int MOST_SOCKET_THREADS = 32;

  private final Listener listener;
  private final Guard guard;
  private final Routes routes;
  private final Intake intake;
  private final Javalin javalin;

  public ApiServer(Listener listener, Guard guard, Routes routes, BooleanSupplier ready) {
    this(listener, guard, routes, ready, Intake.MOST_REQUESTS);
  }

  ApiServer(
      Listener listener, Guard guard, Routes routes, BooleanSupplier ready, int mostRequests) {
    this.intake = new Intake(guard, routes, mostRequests);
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

  /** How many requests it has refused for load before their tokens were checked. */
  long turnedAway() {
    return intake.turnedAway();
  }

  /** Everything that it serves but health, readiness and the console's files. */
  public Routes routes() {
    return routes;
  }

  /**
   * For a reply of unknown length. It goes in chunks even to a client that asked for the connection
   * to be closed, where Jetty would let a break look like the end. HTTP/1.0 has no chunks.
   */
  static OutputStream stream(Context context, String type) throws IOException {
    if (context.protocol().equals("HTTP/1.0")) {
      throw SpinecutException.invalid(
          "HTTP_TOO_OLD",
          "a download needs HTTP/1.1, since in HTTP/1.0 one that broke off would look whole."
              + " Behind nginx, set 'proxy_http_version 1.1'");
    }
    context.header("Transfer-Encoding", "chunked");
    return context.contentType(type).res().getOutputStream();
  }

  private void configure(JavalinConfig config, BooleanSupplier ready) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.jetty.threadPool = socketThreads();
    config.http.compressionStrategy = CompressionStrategy.NONE;
    config.jetty.addConnector(this::connector);
    config.jetty.modifyServer(server -> {
      server.setErrorHandler(ErrorReplies::sendMalformed);
      // Or Jetty would take the intake for a handler that may wait.
      server.setDynamic(false);
      server.setHandler(intake);
    });
    config.jetty.modifyServletContextHandler(handler ->
        handler.addFilter(ApiServer::serveBlocking, "/*", EnumSet.of(DispatcherType.REQUEST)));
    config.routes.before(context ->
        listener
            .failover()
            .addHeaders(
                context
                    .header("X-Content-Type-Options", "nosniff")
                    .header("Cache-Control", "no-store")));
    config.routes.options("/v1/*", ConsoleFailover::answerPreflight);
    // Left to itself, Javalin answers 200 to a HEAD of any route.
    for (HandlerType method : List.of(HandlerType.GET, HandlerType.HEAD)) {
      config.routes.addHttpHandler(method, "/health", ApiServer::replyHealthy);
      config.routes.addHttpHandler(method, "/ready", context -> replyReady(context, ready));
    }
    for (Routes.Route route : routes.all()) {
      config.routes.addHttpHandler(
          route.method(), route.path(), context -> guard.serve(route, context));
      if (route.method().equals(HandlerType.GET)) {
        config.routes.head(route.path(), context -> context.status(405).header("Allow", "GET"));
      }
    }
    if (ApiServer.class.getResource(CONSOLE + "/index.html") != null) {
      config.staticFiles.add(CONSOLE, Location.CLASSPATH);
    }
    config.routes.exception(Exception.class, ErrorReplies::send);
    config.routes.exception(HttpResponseException.class, guard::refuse);
  }

  /** They accept and read connections. The {@link Intake} hands requests to virtual threads. */
  private static ThreadPool socketThreads() {
    QueuedThreadPool threads = new QueuedThreadPool(MOST_SOCKET_THREADS, 1);
    threads.setName("http");
    threads.setDaemon(true);
    threads.setReservedThreads(0);
    return threads;
  }

  /**
   * No route is asynchronous. Jetty says that an aborted request is, and Javalin would then log its
   * failure to complete it.
   */
  private static void serveBlocking(
      ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    chain.doFilter(
        new HttpServletRequestWrapper((HttpServletRequest) request) {
          @Override
          public boolean isAsyncStarted() {
            return false;
          }
        },
        response);
  }

  private ServerConnector connector(Server server, HttpConfiguration http) {
    http.setSendServerVersion(false);
    http.setHeaderCacheSize(0); // It takes 100 KB of heap for each open connection.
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
    ServerConnector connector =
        new BoundedConnector(
            server, tls, new HttpConnectionFactory(http), BoundedConnector.MOST_CONNECTIONS);
    connector.setHost(listener.host());
    connector.setPort(listener.port());
    connector.setIdleTimeout(IDLE_MILLIS);
    connector.setAcceptQueueSize(1_024);
    connector.setAccepting(false);
    return connector;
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
