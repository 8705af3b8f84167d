package io.spinecut.cluster.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.tree.memory.Room;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The API's routes. There is no way to add one without naming the role it needs. */
public final class Routes {
  /**
   * Runs on a virtual thread, once the caller's token has been checked. It reports a failure by
   * throwing a {@link io.spinecut.tree.error.SpinecutException}.
   */
  public interface Handler {
    void handle(Context context, Caller caller) throws IOException;
  }

  /** A path has parameters in braces, as in openapi.json. */
  public record Route(HandlerType method, String path, Role role, Handler handler) {}

  /**
   * Throws if a handler would only refuse this user's request for load, and so makes that refusal
   * cheap. The token is not checked yet, and the body is not read. It must never wait.
   */
  public interface Screen {
    /**
     * Returns a place that the request holds until its handler calls {@link Intake#arrive}, or it
     * ends. {@code rest} is the end of the path, and {@code bytes} what the body says that it
     * takes.
     */
    Room.Place check(String user, String rest, long bytes);
  }

  private record Screened(HandlerType method, String prefix, Screen screen) {}

  private final List<Route> routes = new ArrayList<>();
  private final List<Screened> screens = new ArrayList<>();

  public void add(HandlerType method, String path, Role role, Handler handler) {
    routes.add(new Route(method, path, role, handler));
  }

  /** Screens the requests whose paths start so. */
  public void screen(HandlerType method, String prefix, Screen screen) {
    screens.add(new Screened(method, prefix, screen));
  }

  Room.Place check(String user, String method, String path, long bytes) {
    for (Screened each : screens) {
      if (each.method.name().equals(method) && path.startsWith(each.prefix)) {
        return each.screen.check(user, path.substring(each.prefix.length()), bytes);
      }
    }
    return () -> {};
  }

  /** Puts something around the handlers that have been added for a method. */
  public void wrap(HandlerType method, UnaryOperator<Handler> around) {
    routes.replaceAll(route ->
        route.method.equals(method)
            ? new Route(method, route.path, route.role, around.apply(route.handler))
            : route);
  }

  public List<Route> all() {
    return List.copyOf(routes);
  }
}
