package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.security.Role;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Lets a console that one coordinator has served call the others. */
public final class ConsoleFailover {
  private final Supplier<List<String>> urls;

  /** {@code urls} gives those of all coordinators, and never waits. */
  public ConsoleFailover(Supplier<List<String>> urls) {
    this.urls = urls;
  }

  public void addTo(Routes routes) {
    routes.add(HandlerType.GET, "/v1/coordinators", Role.READ, (context, _) -> list(context));
  }

  private void list(Context context) {
    ObjectNode body = Json.object();
    urls.get().forEach(body.putArray("urls")::add);
    Json.reply(context, 200, body);
  }

  /**
   * A page may connect to the coordinators and nowhere else. Any origin may call the API, since a
   * page may have come through a proxy, and a browser adds no token by itself as it does a cookie.
   */
  void addHeaders(Context context) {
    boolean isPage = context.path().equals("/") || context.path().equals("/index.html");
    String policy = "default-src 'self'; frame-ancestors 'none'";
    context.header("Content-Security-Policy", isPage ? policy + connectSources() : policy);
    if (context.header("Origin") != null) {
      context.header("Access-Control-Allow-Origin", "*");
    }
  }

  /** A policy has no way to write an IPv6 address. */
  private String connectSources() {
    return urls.get().stream()
        .filter(url -> !url.contains("["))
        .map(url -> " " + url)
        .collect(Collectors.joining("", "; connect-src 'self'", ""));
  }

  /** A browser asks this, with no token, before it sends one to another origin. */
  static void answerPreflight(Context context) {
    context
        .status(204)
        .header("Access-Control-Allow-Methods", "GET, PUT, POST, DELETE")
        .header("Access-Control-Allow-Headers", "Authorization, Content-Type")
        .header("Access-Control-Max-Age", "600");
  }
}
