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
import io.spinecut.query.ListedItems.Kind;
import io.spinecut.query.Query;
import io.spinecut.query.WholeNodes;
import io.spinecut.query.model.Answer;
import io.spinecut.query.syntax.Parameters;
import io.spinecut.query.wire.Wire;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Cells;
import io.spinecut.results.rows.Column;
import io.spinecut.results.store.Block;
import io.spinecut.results.store.Blocks;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.error.SpinecutException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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
    var nodes =
        new WholeNodes(
            query,
            parameters,
            documentNode(source.isXml()),
            name ->
                source.areXml(name).stream()
                    .map(Listing::documentNode)
                    .collect(Collectors.toSet()));
    if (startsAsXml(nodes.kinds(), source)) {
      Root root = source.root();
      if (storeElements(nodes, root, source) instanceof Query.Result xml) {
        return draft(xml, root.frame(), source, crew);
      }
    }
    return draft(storeValues(nodes, source), LINES, source, crew);
  }

  private static Outcome draft(Query.Result result, Frame frame, Source source, Crew crew) {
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

  private static Kind documentNode(boolean isXml) {
    return isXml ? Kind.XML_ELEMENT : Kind.JSON_DOCUMENT;
  }

  /** Where the query may give XML elements, a first row has the last word. */
  private boolean startsAsXml(Set<Kind> kinds, Source source) {
    if (!kinds.contains(Kind.XML_ELEMENT) || kinds.contains(Kind.VALUE)) {
      return false;
    }
    var rows = ((Answer.Table) source.first(query)).rows();
    if (rows.isEmpty()) {
      return source.isXml() || Set.of(Kind.XML_ELEMENT, Kind.OTHER_XML_NODE).containsAll(kinds);
    }
    return rows.getFirst().getFirst() instanceof Answer.Node node
        && node.jsonType().isEmpty()
        && (node.kind().equals("element") || node.depth() == 0);
  }

  /** Null if other nodes turn out to be among them. */
  private static Query.@Nullable Result storeElements(WholeNodes nodes, Root root, Source source) {
    try {
      return source.store(nodes.serialized(root.rows()));
    } catch (SpinecutException e) {
      if (nodes.kinds().size() == 1 || !e.code().equals("TYPE_ERROR")) {
        throw e;
      }
      return null;
    }
  }

  /** Most cells of a row show a value, so only the stored table tells which have kept a node. */
  private Query.Result storeValues(WholeNodes nodes, Source source) {
    Query.Result plain = source.store(query);
    List<Column> columns = Objects.requireNonNull(plain.table()).columns();
    Set<Integer> records =
        nodes.columnsOfRecords(
            at -> at < columns.size() && columns.get(at).type() != Column.Type.NODE, source::first);
    return nodes
        .inColumns(at ->
            records.contains(at) || (at < columns.size() && mayDescribeNodes(columns.get(at))))
        .map(source::store)
        .orElse(plain);
  }

  private static boolean mayDescribeNodes(Column column) {
    return column.hasNodes() && Set.of(Column.Type.NODE, Column.Type.MIXED).contains(column.type());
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
