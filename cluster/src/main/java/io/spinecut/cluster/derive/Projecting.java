package io.spinecut.cluster.derive;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.catalog.state.Refusals;
import io.spinecut.cluster.queries.ProjectionChooser;
import io.spinecut.cluster.rounds.Crew;
import io.spinecut.cluster.rounds.Slices;
import io.spinecut.cluster.rounds.SortedRows;
import io.spinecut.cluster.rounds.proto.Drafting;
import io.spinecut.cluster.rounds.proto.Findings;
import io.spinecut.cluster.rounds.proto.Task;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.Passage;
import io.spinecut.query.Query;
import io.spinecut.query.materialize.GroupSizes;
import io.spinecut.query.materialize.ProjectionPlan;
import io.spinecut.query.materialize.ProjectionText;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Projection;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.store.KeyRange;
import io.spinecut.results.store.Run;
import io.spinecut.tree.error.SpinecutException;
import java.util.List;

/** A projection of one version: a copy of some rows, nested under their key. */
public final class Projecting implements Derivation {
  /** A query reads a chunk of narrow rows in a few ms, so it needs fewer than a document has. */
  private static final int CHUNKS_PER_CORE = 4;

  private static final int LEAST_SLICE_BYTES = 4 << 20;
  private static final int MOST_SLICE_BYTES = 12 << 20;

  /** Only rows whose keys are told apart by their start can be cut into ranges. */
  private static final int MOST_RANGE_BYTES = 64 << 20;

  private final Definition definition;
  private final Runnable awaitTurn;

  /** {@code awaitTurn} is called between the survey and the work that fills the cores. */
  public Projecting(Definition definition, Runnable awaitTurn) {
    this.awaitTurn = awaitTurn;
    this.definition = definition;
  }

  @Override
  public List<Object> identity() {
    return List.of("projection", definition.rowsText(), definition.keyText());
  }

  @Override
  public Query query() {
    return Query.parse(definition.rowsText());
  }

  @Override
  public Outcome draft(Source source, Crew crew) {
    try {
      return build(source, crew);
    } catch (SpinecutException e) {
      throw e.retryable() ? asFinal(e) : e;
    }
  }

  /**
   * A build that has met a fault is begun anew, and never resumed. A final error ends its upload,
   * which frees its drafts at once.
   */
  static SpinecutException asFinal(SpinecutException fault) {
    return Refusals.conflict(fault.code(), String.valueOf(fault.getMessage()));
  }

  private Outcome build(Source source, Crew crew) {
    Root root = source.isXml() ? source.root() : Root.JSON_ARRAY;
    ProjectionPlan plan = ProjectionPlan.of(definition, source.isXml(), root.rows(), source::page);
    crew.begin("waiting");
    awaitTurn.run();
    crew.begin("sorting");
    List<Run> runs = source.sortIntoRuns(plan.listings());
    List<KeyRange> slices =
        SortedRows.ranges(runs, rangeBytes(runs, plan.projection(), crew), crew, source.shelf());
    if (slices.stream().anyMatch(it -> it.merge().bytes() > MOST_RANGE_BYTES)) {
      throw Definition.refusal("too many rows have keys that begin with the same 255 bytes");
    }
    ByteString uncounted = ByteString.copyFrom(plan.projection().toBytes());
    List<Findings> findings =
        crew.draft(
            root.frame(),
            slices.size(),
            at ->
                Task.newBuilder()
                    .setProject(uncounted)
                    .addInputs(SortedRows.describe(slices.get(at), source.shelf())));
    var sizes = new GroupSizes();
    findings.forEach(
        it -> sizes.append(Wire.decode(it.getGroupSizes().toByteArray(), GroupSizes::read)));
    return new Outcome(
        Origin.newBuilder()
            .setRows(runs.stream().mapToLong(Run::rows).sum())
            .setProjectionRevision(ProjectionChooser.REVISION)
            .setProjection(ByteString.copyFrom(plan.counted(sizes).toBytes())),
        List.of());
  }

  /** How many bytes of the runs make one chunk. */
  private static long rangeBytes(List<Run> runs, Projection projection, Crew crew) {
    long text = textBytes(runs, projection);
    long even =
        Math.clamp(text / CHUNKS_PER_CORE / crew.cores(), LEAST_SLICE_BYTES, MOST_SLICE_BYTES);
    double stored = (double) runs.stream().mapToLong(Run::bytes).sum();
    return (long) Math.ceil(Math.min(even, crew.mostSliceBytes()) * stored / text);
  }

  /** About the most that the rows take as text. */
  private static long textBytes(List<Run> runs, Projection projection) {
    long names = ProjectionText.mostBytesOfNames(projection);
    return runs.stream().mapToLong(it -> it.bytes() + names * it.rows()).sum();
  }

  /** The text of one slice, and the sizes of its groups. */
  record Spelled(Passage text, Findings findings) {}

  /** A worker's part. {@code pause} is called for each row. */
  static Spelled spell(ByteString description, Drafting slice, KeyRange rows, Runnable pause) {
    Projection projection = Projection.fromBytes(description.toByteArray());
    Buffer text = Slices.begin(slice, Math.toIntExact(textBytes(rows.merge().runs(), projection)));
    var writer = new ProjectionText(projection, text.appender());
    rows.forEachRow(
        writer::skip,
        row -> {
          pause.run();
          writer.write(row);
        });
    boolean isLast = slice.getSlice() == slice.getSlices() - 1;
    ByteString sizes = ByteString.copyFrom(Wire.encode(writer.finish(isLast)::write));
    return new Spelled(
        Slices.end(slice, text, '}', writer.descent()),
        Findings.newBuilder().setGroupSizes(sizes).build());
  }
}
