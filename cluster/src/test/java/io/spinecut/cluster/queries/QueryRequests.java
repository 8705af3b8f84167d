package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.query.syntax.Parameters;
import java.time.Duration;
import java.util.OptionalLong;

/** Requests for ten rows of the latest version of "doc", without a token or reuse. */
final class QueryRequests {
  private QueryRequests() {}

  static QueryService.Request of(String text, Duration timeout) {
    return request(text, timeout, /* hold= */ false);
  }

  static QueryService.Request holding(String text, Duration timeout) {
    return request(text, timeout, /* hold= */ true);
  }

  private static QueryService.Request request(String text, Duration timeout, boolean hold) {
    return new QueryService.Request(
        "doc",
        Conventions.LATEST,
        OptionalLong.empty(),
        text,
        Parameters.NONE,
        10,
        timeout,
        null,
        hold,
        /* reuse= */ false,
        /* projections= */ true,
        0,
        "",
        "",
        /* analyze= */ false);
  }
}
