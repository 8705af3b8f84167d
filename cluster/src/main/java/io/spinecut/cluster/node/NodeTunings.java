package io.spinecut.cluster.node;

import io.spinecut.cluster.ingest.BackgroundThreads;
import io.spinecut.cluster.nest.Nesting;
import io.spinecut.cluster.queries.RecentAnswers;
import io.spinecut.cluster.results.ResultSettings;
import io.spinecut.cluster.storage.StorageSettings;
import io.spinecut.query.exchange.ExchangeSettings;
import io.spinecut.tree.error.Tunings;
import java.util.List;

/** The settings that a node takes from system properties. */
final class NodeTunings {
  private NodeTunings() {}

  /** Reads them all, whatever the role, so that a slip stops the node before it does anything. */
  static void check() {
    var _ = StorageSettings.fromSystemProperties();
    var _ = BackgroundThreads.niceness();
    var _ = ResultSettings.fromSystemProperties();
    var _ = ExchangeSettings.fromSystemProperties();
    var _ = ExchangeSettings.memoryBytes();
    var _ = RecentAnswers.configuredBytes();
    var _ = Nesting.Sizes.fromSystemProperties();
    Tunings.requireAllRead(
        List.of(
            "spinecut.reuse.",
            "spinecut.nest.",
            "spinecut.storage.",
            "spinecut.results.",
            "spinecut.exchange."));
  }
}
