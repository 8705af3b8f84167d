package io.spinecut.cluster.api;

import io.javalin.http.Context;
import io.spinecut.cluster.results.Shares;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.memory.MemoryUse;
import io.spinecut.tree.memory.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Bounds the requests that a coordinator has in hand, and the bytes of their JSON bodies. Every
 * wait of a request comes after this, so no queue of requests can be longer.
 *
 * <p>It runs on the thread that reads the sockets, and only a request that it lets in gets a
 * virtual thread. Those all share one queue, with the catalog's calls, and a flood must not
 * lengthen it.
 */
final class Intake extends Handler.Wrapper {
  static final int MOST_REQUESTS = 4_096;

  private static final String VISIT = "spinecut.visit";

  /** Javalin would route by it, while proxies and the screens go by the request's own method. */
  private static final String METHOD_OVERRIDE = "X-HTTP-Method-Override";

  /** Each of these kinds of caller has one user's share. No token can have such a name. */
  private static final String NO_TOKEN = "no token";

  private static final String UNKNOWN_TOKEN = "unknown token";

  private final Guard guard;
  private final Routes routes;
  private final ThreadFactory threads = Thread.ofVirtual().name("request").factory();
  private final LongAdder turnedAway = new LongAdder();
  private final Shares requests;

  private final Shares bodies =
      new Shares(MemoryUse.REQUEST_BODIES.room(), () -> full("large requests"));

  /** What one request holds. */
  private final class Visit implements AutoCloseable {
    private final String user;
    private final List<Room.Place> places = new ArrayList<>();
    private Room.Place screened = () -> {};

    Visit(String user) {
      this.user = user;
      places.add(requests.enter(user, 1));
    }

    void reserveBody(long bytes) {
      places.add(bodies.enter(user, bytes));
    }

    @Override
    public void close() {
      screened.close();
      places.forEach(Room.Place::close);
    }
  }

  Intake(Guard guard, Routes routes, int mostRequests) {
    this.guard = guard;
    this.routes = routes;
    requests = new Shares(Room.apart(mostRequests), () -> full("requests"));
  }

  /** Counts a body against its user's share until the request ends, or refuses the request. */
  static void reserveBody(Context context, long bytes) {
    visitOf(context).reserveBody(bytes);
  }

  /** Gives back the place that the request's {@linkplain Routes.Screen screen} kept for it. */
  static void arrive(Context context) {
    visitOf(context).screened.close();
  }

  private static Visit visitOf(Context context) {
    return Objects.requireNonNull(context.attribute(VISIT));
  }

  long turnedAway() {
    return turnedAway.sum();
  }

  @Override
  public InvocationType getInvocationType() {
    return InvocationType.NON_BLOCKING;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    Visit visit;
    try {
      visit = admit(request);
    } catch (SpinecutException full) {
      turnedAway.increment();
      refuse(request, () -> ErrorReplies.sendOverloaded(full, response, callback), callback);
      return true;
    }
    request.setAttribute(VISIT, visit);
    threads.newThread(() -> serve(visit, request, response, callback)).start();
    return true;
  }

  private Visit admit(Request request) {
    String authorization = request.getHeaders().get(HttpHeader.AUTHORIZATION);
    if (authorization == null) {
      return new Visit(NO_TOKEN);
    }
    String user = guard.likelyUser(authorization).orElse(null);
    if (user == null) {
      return new Visit(UNKNOWN_TOKEN);
    }
    long bytes = Requests.declaredBytes(request.getLength());
    Visit visit = new Visit(user);
    try {
      visit.screened =
          routes.check(user, request.getMethod(), Request.getPathInContext(request), bytes);
      return visit;
    } catch (RuntimeException e) {
      visit.close();
      throw e;
    }
  }

  /** A client that is still sending would see a broken connection instead of its refusal. */
  private static void refuse(Request request, Runnable reply, Callback callback) {
    if (Requests.declaredBytes(request.getLength()) == 0
        || request.getHeaders().contains(HttpHeader.EXPECT)) {
      reply.run();
    } else {
      Content.Source.consumeAll(
          request, Callback.from(InvocationType.NON_BLOCKING, reply, callback::failed));
    }
  }

  private void serve(Visit visit, Request request, Response response, Callback callback) {
    try (visit;
        var _ = BoundedConnector.protect(request)) {
      if (request.getHeaders().contains(METHOD_OVERRIDE)) {
        String reason = METHOD_OVERRIDE + " is refused; send the request with the method itself";
        refuse(
            request, () -> Response.writeError(request, response, callback, 400, reason), callback);
      } else if (!super.handle(request, response, callback)) {
        Response.writeError(request, response, callback, 404);
      }
    } catch (Exception | Error e) {
      Response.writeError(request, response, callback, e);
    }
  }

  private static SpinecutException full(String what) {
    return new SpinecutException(
        SpinecutException.Kind.OVERLOADED,
        "TOO_MANY_REQUESTS",
        "this coordinator has too many " + what + " in hand; try again later");
  }
}
