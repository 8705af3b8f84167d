package io.spinecut.cluster.derive;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.rounds.Crew;
import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.Slices;
import io.spinecut.cluster.rounds.proto.Drafting;
import io.spinecut.cluster.rounds.proto.Task;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.Passage;
import io.spinecut.query.Query;
import io.spinecut.query.materialize.ProjectionPlan;
import io.spinecut.query.materialize.ProjectionText;
import io.spinecut.query.projection.Definition;
import io.spinecut.query.projection.Projection;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.store.Block;
import io.spinecut.results.store.StoredTable;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A projection of one version: a copy of some rows, nested under their key. */
public final class Projecting implements Derivation {
  private final Definition definition;

  public Projecting(Definition definition) {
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
    Root root = source.isXml() ? source.root() : Root.JSON_ARRAY;
    ProjectionPlan plan = ProjectionPlan.of(definition, source.isXml(), root.rows(), source::page);
    ByteString projection = ByteString.copyFrom(plan.projection().toBytes());
    StoredTable table = Objects.requireNonNull(source.store(plan.listing()).table());
    long names = ProjectionText.mostBytesOfNames(plan.projection());
    List<List<Block>> slices =
        Inlet.cut(
            table.blocks(),
            crew.sliceBytes(table.blocks().stream().mapToLong(it -> size(it, names)).sum()),
            Long.MAX_VALUE,
            it -> size(it, names));
    crew.draft(
        root.frame(),
        slices.size(),
        at ->
            Task.newBuilder()
                .setProject(projection)
                .addInputs(Inlet.describe(withBlockBefore(slices, at), source.shelf())));
    return new Outcome(
        Origin.newBuilder().setRows(table.rows()).setProjection(projection), List.of());
  }

  private static long size(Block block, long namesInRow) {
    return block.size() + namesInRow * block.rows();
  }

  /** That block has the key of the group in which the slice begins. */
  private static List<Block> withBlockBefore(List<List<Block>> slices, int at) {
    List<Block> blocks = new ArrayList<>(slices.get(at));
    if (at > 0) {
      blocks.addFirst(slices.get(at - 1).getLast());
    }
    return blocks;
  }

  /** A worker's part: the text of one slice. */
  static Passage spell(ByteString description, Drafting slice, Inlet rows) {
    Projection projection = Projection.fromBytes(description.toByteArray());
    long names = ProjectionText.mostBytesOfNames(projection);
    long bytes = rows.blocks().stream().mapToLong(it -> size(it, names)).sum();
    Buffer text = Slices.begin(slice, Math.toIntExact(bytes));
    var writer = new ProjectionText(projection, new Appender(text));
    boolean isFirst = slice.getSlice() == 0;
    boolean isLast = slice.getSlice() == slice.getSlices() - 1;
    int earlier = isFirst ? 0 : rows.blocks().getFirst().rows();
    rows.forEachRow((row, at) -> {
      if (at < earlier) {
        writer.skip(row);
      } else {
        writer.write(row);
      }
    });
    writer.finish(isLast);
    int descent = writer.depth() * ((isFirst ? 1 : 0) - (isLast ? 1 : 0));
    return Slices.end(slice, text, '}', descent);
  }

  private static final class Appender extends OutputStream {
    private final Buffer text;

    Appender(Buffer text) {
      this.text = text;
    }

    @Override
    public void write(int next) {
      text.put(next);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      text.put(bytes, from, from + length);
    }
  }
}
