package io.spinecut.bench.engine;

import io.spinecut.reference.workload.QueryClass;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which classes of query to time. */
public final class ClassOptions {
  @Option(
      names = "--queries",
      paramLabel = "CLASS",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}. Default: those up to GROUP.")
  private @Nullable List<QueryClass> named;

  @Option(names = "--all-queries", description = "Every class, in place of --queries.")
  private boolean all;

  public List<QueryClass> chosen() {
    return all
        ? List.of(QueryClass.values())
        : Objects.requireNonNullElse(named, QueryClass.STANDARD);
  }

  boolean isGiven() {
    return all || named != null;
  }
}
