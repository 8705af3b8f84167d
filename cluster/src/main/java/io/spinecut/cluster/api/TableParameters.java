package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import io.spinecut.formats.input.TableOptions;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads {@link TableOptions} from a request. A URL repeats a parameter where a body has a list. */
final class TableParameters {
  private TableParameters() {}

  /** Their names, after some others. */
  static String[] after(String... others) {
    return Stream.concat(
            Stream.of(others),
            Stream.of("header", "skip", "skipLast", "delimiter", "decimal", "null", "type"))
        .toArray(String[]::new);
  }

  static TableOptions inUrl(Context context) {
    return new TableOptions(
        Requests.parameter(context, "header")
            .map(_ -> Requests.flag(context, "header"))
            .orElse(null),
        (int) Requests.number(context, "skip", Integer.MAX_VALUE).orElse(0),
        count(Requests.number(context, "skipLast", Integer.MAX_VALUE)),
        Requests.parameter(context, "delimiter").orElse(null),
        Requests.parameter(context, "decimal").orElse(null),
        Requests.repeated(context, "null"),
        TableOptions.parseTypes(Requests.repeated(context, "type")));
  }

  static TableOptions inBody(JsonNode body) {
    return new TableOptions(
        body.hasNonNull("header") ? Requests.flag(body, "header") : null,
        (int) Requests.number(body, "skip", 0, Integer.MAX_VALUE).orElse(0),
        count(Requests.number(body, "skipLast", 0, Integer.MAX_VALUE)),
        body.hasNonNull("delimiter") ? Requests.text(body, "delimiter") : null,
        body.hasNonNull("decimal") ? Requests.text(body, "decimal") : null,
        Requests.texts(body, "null"),
        TableOptions.parseTypes(Requests.texts(body, "type")));
  }

  private static @Nullable Integer count(OptionalLong given) {
    return given.isPresent() ? (int) given.getAsLong() : null;
  }
}
