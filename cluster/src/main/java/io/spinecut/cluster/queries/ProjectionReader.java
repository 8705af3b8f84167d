package io.spinecut.cluster.queries;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.exchange.Pin;
import io.spinecut.cluster.queries.ProjectionChooser.Choice;
import io.spinecut.query.Query;
import io.spinecut.query.model.Page;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One evaluation's use of a projection. After any error there, the source has to answer. */
final class ProjectionReader {
  private static final Logger LOG = LoggerFactory.getLogger(ProjectionReader.class);

  private final @Nullable ProjectionChooser chooser;
  private final Function<Version, Evaluator.Opened> opener;
  private final BooleanSupplier isStopped;
  private @Nullable Choice choice;
  private Evaluator.@Nullable Opened opened;

  /** Without a chooser it reads nothing. */
  ProjectionReader(
      @Nullable ProjectionChooser chooser,
      Function<ProjectionChooser, Optional<Choice>> choose,
      Function<Version, Evaluator.Opened> opener,
      BooleanSupplier isStopped) {
    this.chooser = chooser;
    this.opener = opener;
    this.isStopped = isStopped;
    choice = Optional.ofNullable(chooser).flatMap(choose).orElse(null);
  }

  Optional<Query.Result> run(Page page, Pin pin) {
    if (chooser == null || !(choice instanceof Choice chosen)) {
      return Optional.empty();
    }
    try {
      if (opened == null) {
        opened = opener.apply(chosen.build());
        chooser.noteUse(chosen);
      }
      return Optional.of(opened.run(chosen.query(), page, pin));
    } catch (RuntimeException e) {
      if (isStopped.getAsBoolean()) {
        throw e;
      }
      choice = null;
      if (!(e instanceof SpinecutException it && it.kind() == SpinecutException.Kind.INVALID)) {
        LOG.warn("projection {} failed, so its source is read: {}", chosen.name(), e.toString());
        chooser.noteFault(chosen);
      }
      return Optional.empty();
    }
  }

  /** The IDs of those that have answered. */
  List<String> read() {
    return choice == null ? List.of() : List.of(choice.name().id());
  }
}
