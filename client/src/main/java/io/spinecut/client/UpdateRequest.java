package io.spinecut.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Changes to make to a document's latest version.
 *
 * @param id makes at most one version, however often it is sent
 * @param update by the XQuery Update Facility's {@code delete} and {@code replace value of}
 * @param parameters as in a {@link QueryRequest}
 * @param ifVersion make them only if this is still the latest version
 * @param dryRun whether only to check and count them
 */
public record UpdateRequest(
    String id,
    String document,
    String update,
    Map<String, ?> parameters,
    @Nullable Long ifVersion,
    boolean dryRun) {
  /** A request under a new ID. */
  public static UpdateRequest of(String document, String update) {
    return new UpdateRequest(Ids.next(), document, update, Map.of(), null, false);
  }

  public UpdateRequest withId(String newId) {
    return new UpdateRequest(newId, document, update, parameters, ifVersion, dryRun);
  }

  public UpdateRequest withParameters(Map<String, ?> values) {
    return new UpdateRequest(id, document, update, values, ifVersion, dryRun);
  }

  public UpdateRequest ifVersion(long number) {
    return new UpdateRequest(id, document, update, parameters, number, dryRun);
  }

  public UpdateRequest asDryRun() {
    return new UpdateRequest(id, document, update, parameters, ifVersion, true);
  }

  UpdateResult run(Transport transport, Consumer<Round> progress) {
    Map<String, Object> body = new LinkedHashMap<>(Map.of("query", update, "dryRun", dryRun));
    if (!parameters.isEmpty()) {
      body.put("parameters", ParameterValues.checked(parameters));
    }
    return new UpdateResult(
        new Derivation(transport, document, "update", body, id, ifVersion).run(progress).json());
  }
}
