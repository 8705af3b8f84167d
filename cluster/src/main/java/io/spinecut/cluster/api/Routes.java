package io.spinecut.cluster.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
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

  private final List<Route> routes = new ArrayList<>();

  public void add(HandlerType method, String path, Role role, Handler handler) {
    routes.add(new Route(method, path, role, handler));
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
