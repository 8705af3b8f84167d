package io.spinecut.cluster.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Optional;

/**
 * Tells which of a user's past queries have an error for their answer. The catalog lists them
 * without answers, so each is read once; it never changes.
 */
public final class PastErrors {
  private static final String NONE = "";

  private final Catalog catalog;
  private final Cache<List<String>, String> codes =
      Caffeine.newBuilder().maximumSize(10_000).build();

  public PastErrors(Catalog catalog) {
    this.catalog = catalog;
  }

  public Optional<String> codeOf(QueryEntry listed) {
    if (listed.getState() != QueryEntry.State.DONE) {
      return Optional.empty();
    }
    List<String> key = List.of(listed.getUser(), listed.getId());
    String code = codes.getIfPresent(key);
    if (code == null) {
      code =
          catalog
              .query(listed.getUser(), listed.getId())
              .filter(entry -> entry.getState() == QueryEntry.State.DONE)
              .flatMap(PastErrors::recordedCode)
              .orElse(NONE);
      codes.put(key, code);
    }
    return code.equals(NONE) ? Optional.empty() : Optional.of(code);
  }

  private static Optional<String> recordedCode(QueryEntry entry) {
    try {
      var _ = Outcomes.shown(entry);
      return Optional.empty();
    } catch (SpinecutException answer) {
      return Optional.of(answer.code());
    }
  }
}
