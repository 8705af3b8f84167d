package io.spinecut.cluster.queries;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.spinecut.cluster.queries.proto.QueryOutcome;
import io.spinecut.query.Query;
import io.spinecut.query.model.Answer;
import io.spinecut.query.model.Page;
import io.spinecut.query.model.Reading;
import io.spinecut.query.model.StoredCells;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.SortKeys;
import io.spinecut.results.store.Pile;
import io.spinecut.results.store.Shelf;
import io.spinecut.results.store.StoredTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The first page of a table as the ledger has it, for when its rows can't be computed again. */
record RecordedRows(Answer.Table table) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Empty if whole values are wanted of nodes, or the page doesn't say what type a cell has. */
  static Optional<RecordedRows> of(QueryOutcome outcome, boolean whole) {
    JsonNode json;
    try {
      json = MAPPER.readTree(outcome.getAnswer().newInput());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!json.has("rows")) {
      return Optional.empty();
    }
    List<List<Answer.Cell>> rows = new ArrayList<>();
    for (JsonNode row : json.path("rows")) {
      JsonNode types =
          json.has("cellTypes") ? json.path("cellTypes").path(rows.size()) : json.path("types");
      List<Answer.Cell> cells = new ArrayList<>();
      for (JsonNode cell : row) {
        String type = cell.isNull() ? "empty" : types.path(cells.size()).asText();
        if (cell.isObject() ? whole : type.equals("mixed")) {
          return Optional.empty();
        }
        cells.add(cell.isObject() ? node(cell) : atom(type, cell));
      }
      rows.add(cells);
    }
    List<String> columns = json.path("columns").valueStream().map(JsonNode::asText).toList();
    return Optional.of(
        new RecordedRows(new Answer.Table(columns, rows, 0, json.path("total").asLong())));
  }

  private static Answer.Cell atom(String type, JsonNode cell) {
    return new Answer.Atom(Answer.Type.valueOf(type.toUpperCase(Locale.ROOT)), cell.asText(""));
  }

  private static Answer.Cell node(JsonNode cell) {
    var attributes = new LinkedHashMap<String, String>();
    cell.path("attributes").forEachEntry((name, value) -> attributes.put(name, value.asText()));
    return new Answer.Node(
        cell.path("position").asLong(),
        cell.path("depth").asLong(),
        cell.path("kind").asText(),
        cell.path("name").asText(),
        attributes,
        cell.path("text").asText(),
        cell.path("jsonType").asText(),
        cell.path("cut").asBoolean(),
        cell.path("wholeLeaf").asBoolean());
  }

  boolean areAll() {
    return table.rows().size() == table.total();
  }

  /** As much of a page as there is, if it starts here or has no rows. */
  Optional<Answer.Table> page(Page page) {
    int size = table.rows().size();
    if (page.offset() >= size && page.offset() < table.total()) {
      return Optional.empty();
    }
    int from = (int) Math.min(page.offset(), size);
    var rows = table.rows().subList(from, Math.min(size, from + page.limit()));
    return Optional.of(new Answer.Table(table.columns(), rows, page.offset(), table.total()));
  }

  Query.Result storeOn(Shelf shelf) {
    Pile pile = new Pile(shelf, table.columns().size(), true);
    for (int at = 0; at < table.rows().size(); at++) {
      Buffer key = new Buffer(0);
      SortKeys.addPosition(key, at);
      Buffer cells = new Buffer(0);
      table.rows().get(at).forEach(cell -> StoredCells.write(cells, cell));
      pile.add(key, cells);
    }
    StoredTable stored = StoredTable.of(table.columns(), List.of(List.of(pile)), shelf);
    return new Query.Result(table, 0, Reading.NONE, List.of(), stored);
  }
}
