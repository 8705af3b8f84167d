package io.spinecut.cluster.derive;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.state.QueryVersions;
import io.spinecut.cluster.ingest.PurgeRound;
import io.spinecut.cluster.ingest.Revising;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.Spool;
import io.spinecut.cluster.rounds.proto.Routing;
import io.spinecut.cluster.rounds.proto.Task;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.Format;
import io.spinecut.query.Query;
import io.spinecut.query.UpdateQuery;
import io.spinecut.query.model.Page;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.results.store.Block;
import io.spinecut.results.store.Shelf;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.spine.Manifest;
import io.spinecut.tree.splice.NodeIndex;
import io.spinecut.tree.splice.Update;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An update of a document's latest version. Its queries list the edits, one round sends each to its
 * chunk's partition, and then the workers carry out an {@link Update}.
 */
public final class Updating implements Recipe {
  private static final Spool.Limits SPOOL = new Spool.Limits(64, 8 << 20);

  enum Mode {
    NEW_VERSION,
    DRY_RUN,
    /** Gives a version new files. */
    PURGE
  }

  private final List<Query> listings;
  private final List<Object> identity;
  private final Mode mode;
  private final @Nullable PurgeRound round;

  private Updating(
      List<Query> listings, List<Object> identity, Mode mode, @Nullable PurgeRound round) {
    this.round = round;
    this.listings = listings;
    this.identity = identity;
    this.mode = mode;
  }

  /** Throws unless the text is an update. A dry run checks and counts, and stores nothing. */
  public Updating(String text, Parameters parameters, boolean isDryRun) {
    this(
        new UpdateQuery(text, parameters).listings(),
        List.of("update", text, HexFormat.of().formatHex(parameters.bytes()), isDryRun),
        isDryRun ? Mode.DRY_RUN : Mode.NEW_VERSION,
        null);
  }

  /** Changes nothing, but writes every chunk anew. */
  public static Updating rewritingAll(PurgeRound round) {
    return new Updating(List.of(), List.of("purge"), Mode.PURGE, round);
  }

  @Override
  public List<Object> identity() {
    return identity;
  }

  @Override
  public List<Query> queries() {
    return listings;
  }

  /** Whether it is lost if an append comes first, or is to keep one from coming. */
  boolean takesTurn() {
    return round == null ? mode == Mode.NEW_VERSION : round.takesTurn();
  }

  Mode mode() {
    return mode;
  }

  /** It closes the target. */
  Derivation.Outcome run(
      QueryVersions versions, StoredSource.Runner runner, WorkerCrew crew, Revising target) {
    Manifest base = target.base();
    Set<String> hints = new LinkedHashSet<>();
    try (target;
        var spool = new Spool(crew, SPOOL, base.chunkCount(), 0)) {
      if (round != null && round.isDone(versions.own())) {
        return new Derivation.Outcome(Origin.newBuilder(), List.of());
      }
      var routing =
          Routing.newBuilder().setIndex(ByteString.copyFrom(NodeIndex.of(base).toBytes()));
      for (Query listing : listings) {
        QueryVersions read = listing.namesDocuments() ? versions : QueryVersions.of(versions.own());
        try (StoredResults.Temporary rows = crew.newShelf()) {
          Query.Result result = list(listing, read, runner, rows.shelf());
          hints.addAll(result.hints());
          route(result, rows.shelf(), routing.setDocument(read.list().own()).build(), spool, crew);
        }
      }
      spool.settle("sorting");
      Set<Integer> edited =
          IntStream.range(0, base.chunkCount())
              .filter(chunk -> mode == Mode.PURGE || spool.input(chunk).getBytes() > 0)
              .boxed()
              .collect(Collectors.toSet());
      if (!edited.isEmpty()) {
        MisspeltNames.requireNone(listings, true, versions, base, runner);
      }
      Revising.Performer performer =
          (task, request, worker) -> {
            var editing = Task.newBuilder().setEdit(request);
            task.inputs().forEach(chunk -> editing.addInputs(spool.input(chunk)));
            return crew.perform(editing, worker).getDraft();
          };
      var plan =
          new Update(
              base,
              Format.parse(base.format()) == Format.XML,
              edited,
              tasks -> {
                crew.begin("checking", tasks.size());
                return round == null
                    ? target.inspect(tasks, performer)
                    : target.inspect(tasks, round, performer);
              });
      var origin =
          Origin.newBuilder()
              .setSourceVersion(versions.own().getNumber())
              .setDeleted(plan.deleted())
              .setReplaced(plan.replaced());
      if (mode != Mode.DRY_RUN) {
        crew.begin("writing", plan.revisions().size());
      }
      if (round != null) {
        target.switchTo(plan, round, performer);
      } else if (mode == Mode.NEW_VERSION) {
        target.commit(plan, origin.build(), performer);
      }
      return new Derivation.Outcome(origin, List.copyOf(hints));
    }
  }

  private static Query.Result list(
      Query listing, QueryVersions read, StoredSource.Runner runner, Shelf shelf) {
    try {
      return runner.run(read, listing, new Page(0, 0, true).storingOn(shelf));
    } catch (SpinecutException e) {
      throw UpdateQuery.explained(e);
    }
  }

  private static void route(
      Query.Result listed, Shelf shelf, Routing routing, Spool spool, WorkerCrew crew) {
    List<Block> blocks = Objects.requireNonNull(listed.table()).blocks();
    List<List<Block>> inputs = Inlet.cut(blocks, SPOOL.taskBytes(), Long.MAX_VALUE);
    IntFunction<Task.Builder> tasks =
        at ->
            Task.newBuilder()
                .setRoute(routing)
                .addInputs(Inlet.describe(inputs.get(at), shelf))
                .addOutlets(spool.outlet());
    spool.take(crew.run("sorting", inputs.size(), tasks), 0);
  }
}
