package io.spinecut.cluster.derive;

import com.google.protobuf.ByteString;
import io.spinecut.cluster.rounds.Crew;
import io.spinecut.cluster.rounds.Inlet;
import io.spinecut.cluster.rounds.Slices;
import io.spinecut.cluster.rounds.proto.Drafting;
import io.spinecut.cluster.rounds.proto.Frame;
import io.spinecut.cluster.rounds.proto.Listed;
import io.spinecut.cluster.rounds.proto.Task;
import io.spinecut.cluster.storage.proto.Origin;
import io.spinecut.formats.Format;
import io.spinecut.formats.Passage;
import io.spinecut.formats.table.JsonLinesFormat;
import io.spinecut.query.Query;
import io.spinecut.query.Subtrees;
import io.spinecut.query.model.Answer;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.store.Block;
import io.spinecut.results.store.Blocks;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.error.SpinecutException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * A query's rows as a document: JSON Lines. A list of XML elements stays XML, under a copy of its
 * source's root.
 */
public final class Listing implements Derivation {
  /** An empty text would be refused as a failed export. */
  private static final Frame LINES =
      Frame.newBuilder()
          .setFormat(Format.JSONL.toString())
          .setTail(ByteString.copyFromUtf8("\n"))
          .build();

  private enum Items {
    ROWS,
    XML_ELEMENTS,
    OTHER_XML_NODES
  }

  private final Query query;
  private final Parameters parameters;

  /** Throws unless the text is a query that gives rows. */
  public Listing(String text, Parameters parameters) {
    this.query = Query.parse(text, parameters);
    this.parameters = parameters;
    if (query.givesScalar()) {
      throw SpinecutException.invalid(
          "NOT_A_TABLE", "the answer is one value, which has no rows to store");
    }
  }

  @Override
  public List<Object> identity() {
    return List.of("query", query.text(), HexFormat.of().formatHex(parameters.bytes()));
  }

  @Override
  public Query query() {
    return query;
  }

  @Override
  public Outcome draft(Source source, Crew crew) {
    Items items = source.readsXml() ? itemsOf((Answer.Table) source.first(query)) : Items.ROWS;
    Frame frame = items == Items.XML_ELEMENTS ? source.root() : LINES;
    Query.Result result = source.store(reading(items));
    StoredTable table = Objects.requireNonNull(result.table());
    long marks = table.columns().stream().mapToLong(it -> it.name().length() + 4L).sum();
    ToLongFunction<Block> textBytes =
        block -> block.size() + (table.columns().size() == 1 ? 0 : marks * block.rows());
    int sliceBytes = crew.sliceBytes(table.blocks().stream().mapToLong(textBytes).sum());
    List<List<Block>> slices = Inlet.cut(table.blocks(), sliceBytes, Long.MAX_VALUE, textBytes);
    Listed listed =
        Listed.newBuilder()
            .setHeading(ByteString.copyFrom(Wire.encode(table.heading()::write)))
            .build();
    crew.draft(
        frame,
        slices.size(),
        at ->
            Task.newBuilder()
                .setList(listed)
                .addInputs(Inlet.describe(slices.get(at), source.shelf())));
    return new Outcome(Origin.newBuilder().setRows(table.rows()), result.hints());
  }

  private Items itemsOf(Answer.Table first) {
    if (first.columns().size() > 1) {
      return Items.ROWS;
    }
    if (first.rows().isEmpty()) {
      return mayListElements() ? Items.XML_ELEMENTS : Items.ROWS;
    }
    if (first.rows().getFirst().getFirst() instanceof Answer.Node node
        && node.jsonType().isEmpty()) {
      return node.kind().equals("element") || node.depth() == 0
          ? Items.XML_ELEMENTS
          : Items.OTHER_XML_NODES;
    }
    return Items.ROWS;
  }

  private boolean mayListElements() {
    try {
      return !reading(Items.XML_ELEMENTS).givesScalar();
    } catch (SpinecutException givesValues) {
      if (givesValues.retryable()) {
        throw givesValues;
      }
      return false;
    }
  }

  private Query reading(Items items) {
    return switch (items) {
      case ROWS -> query;
      case XML_ELEMENTS -> Subtrees.mapped(query, "serialize");
      case OTHER_XML_NODES -> Subtrees.mapped(query, "string");
    };
  }

  private static Cells element(Cells serialized) {
    if (serialized.bytes()[serialized.start()] != '<') {
      throw SpinecutException.invalid("WRONG_FORMAT", "one document can't hold both XML and JSON");
    }
    return serialized;
  }

  /** A worker's part: the text of one slice. */
  static Passage spell(Listed listed, Drafting slice, Inlet rows) {
    Buffer text = Slices.begin(slice, rows.blocks().stream().mapToInt(Block::size).sum());
    if (Format.parse(slice.getFrame().getFormat()) == Format.XML) {
      rows.forEachRow((cells, _) -> text.put(element(cells.next())));
    } else {
      var format =
          JsonLinesFormat.ofValues(
              Wire.decode(listed.getHeading().toByteArray(), StoredTable::read).columns());
      for (Block block : rows.blocks()) {
        Buffer lines = format.rows(Blocks.unpack(block));
        text.put(lines.bytes(), 0, lines.size());
      }
    }
    return Slices.end(slice, text, '\n', 0);
  }
}
