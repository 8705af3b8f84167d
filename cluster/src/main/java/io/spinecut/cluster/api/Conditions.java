package io.spinecut.cluster.api;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.tree.error.SpinecutException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** HTTP's conditional headers. A sender relies on each, so one that isn't honoured is refused. */
final class Conditions {
  private static final String IF_MATCH = "if-match";
  private static final String IF_NONE_MATCH = "if-none-match";
  private static final Pattern VERSION = Pattern.compile("\"?([0-9]{1,18})\"?");

  /** Caches send these. No reply has a tag or a date, so a whole one is what they ask for. */
  private static final Set<String> OF_CACHES =
      Set.of(IF_NONE_MATCH, "if-modified-since", "if-range");

  private Conditions() {}

  /** Refuses every condition that the route's handler does not read. */
  static void check(Routes.Route route, Context context) {
    for (String header : Collections.list(context.req().getHeaderNames())) {
      String name = header.toLowerCase(Locale.ROOT);
      if ((name.equals("if") || name.startsWith("if-")) && !isHonoured(name, route, context)) {
        throw bad(
            "this request can't honour '%s'. A write, a removal and a retention take 'If-Match: VERSION', and a write 'If-None-Match: *' too"
                .formatted(header));
      }
    }
  }

  private static boolean isHonoured(String name, Routes.Route route, Context context) {
    if ((UploadRoutes.serves(route) || DerivationRoutes.serves(route))
        && (name.equals(IF_MATCH) || name.equals(IF_NONE_MATCH))) {
      return true;
    }
    if (DocumentRoutes.takesIfMatch(route) && name.equals(IF_MATCH)) {
      return true;
    }
    return route.method().equals(HandlerType.GET)
        && OF_CACHES.contains(name)
        && values(context, name).noneMatch("*"::equals);
  }

  /** The version that a change needs to be the latest, or 0 if there must be none. */
  static OptionalLong latestVersion(Context context) {
    List<Long> versions =
        Stream.concat(
                values(context, IF_MATCH).map(Conditions::version),
                values(context, IF_NONE_MATCH).map(Conditions::noVersion))
            .distinct()
            .toList();
    if (versions.size() > 1) {
      throw bad("a request takes one condition");
    }
    return versions.stream().mapToLong(Long::longValue).findAny();
  }

  private static long version(String value) {
    Matcher version = VERSION.matcher(value);
    if (!version.matches()) {
      throw bad("If-Match takes a version's number");
    }
    return Long.parseLong(version.group(1));
  }

  private static long noVersion(String value) {
    if (!value.equals("*")) {
      throw bad("If-None-Match takes only *");
    }
    return 0;
  }

  private static Stream<String> values(Context context, String name) {
    return Collections.list(context.req().getHeaders(name)).stream().map(String::strip);
  }

  private static SpinecutException bad(String message) {
    return SpinecutException.invalid("BAD_REQUEST", message);
  }
}
