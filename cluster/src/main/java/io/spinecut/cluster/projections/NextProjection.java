package io.spinecut.cluster.projections;

import io.spinecut.cluster.catalog.proto.ProjectionEntry;
import io.spinecut.cluster.queries.ProjectionChooser;
import io.spinecut.query.projection.Definition;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;
import java.util.Optional;

/**
 * Decides which projection to add for a query that none has served.
 *
 * @param known the document's projections
 * @param tried the IDs of those that were ready when the query began
 * @param now in epoch milliseconds
 */
record NextProjection(List<ProjectionEntry> known, List<String> tried, long now) {
  /**
   * @param replaced those whose columns it has too
   */
  record Choice(Definition definition, List<ProjectionEntry> replaced) {}

  /** The first alternative that hasn't been tried, unless an earlier one is yet to show its use. */
  Optional<Choice> among(List<Definition> alternatives) {
    for (Definition wanted : alternatives) {
      List<ProjectionEntry> alike =
          known.stream()
              .filter(it -> it.getShelvedUntil() == 0 || it.getShelvedUntil() > now)
              .filter(it -> isLike(it, wanted))
              .toList();
      List<ProjectionEntry> covering =
          alike.stream().filter(it -> isLive(it) && definitionOf(it).includes(wanted)).toList();
      // A user who has dropped one doesn't want its like either.
      if (alike.stream().anyMatch(it -> ProjectionState.of(it) == ProjectionState.DROPPED)
          || covering.stream().anyMatch(it -> !tried.contains(it.getId()))) {
        break;
      }
      if (covering.stream().noneMatch(it -> isAsNamed(it, wanted)) && !wouldFail(wanted, alike)) {
        return Optional.of(widened(wanted, alike));
      }
    }
    return Optional.empty();
  }

  /** An earlier release may have accepted a definition that this one refuses. */
  private static boolean isLike(ProjectionEntry entry, Definition wanted) {
    try {
      return definitionOf(entry).isLike(wanted);
    } catch (SpinecutException _) {
      return false;
    }
  }

  /**
   * One of all the narrow columns may lack a wider one, which a definition can name. A guess has
   * more than is read, which slows its scans.
   */
  private static boolean isAsNamed(ProjectionEntry entry, Definition wanted) {
    return isForQueries(entry) || entry.getId().equals(wanted.id());
  }

  /** Whether queries have led to it. Only those are widened and replaced. */
  static boolean isForQueries(ProjectionEntry entry) {
    return entry.getAutomatic() && !ProjectionChooser.isGuess(entry);
  }

  private static boolean isLive(ProjectionEntry entry) {
    ProjectionState state = ProjectionState.of(entry);
    return state == ProjectionState.PENDING || state == ProjectionState.READY;
  }

  private static boolean wouldFail(Definition definition, List<ProjectionEntry> alike) {
    return alike.stream().anyMatch(it -> !isLive(it) && definition.includes(definitionOf(it)));
  }

  /** One copy of a key serves all its queries, unless that has been found too wide. */
  private static Choice widened(Definition wanted, List<ProjectionEntry> alike) {
    Definition merged = wanted;
    for (ProjectionEntry entry : alike) {
      if (isForQueries(entry) && isLive(entry)) {
        merged =
            merged.plus(definitionOf(entry)).filter(it -> !wouldFail(it, alike)).orElse(merged);
      }
    }
    Definition chosen = merged;
    return new Choice(
        chosen,
        alike.stream()
            .filter(it -> isForQueries(it) && isLive(it) && chosen.includes(definitionOf(it)))
            .toList());
  }

  static Definition definitionOf(ProjectionEntry entry) {
    return new Definition(entry.getRows(), entry.getKey());
  }
}
