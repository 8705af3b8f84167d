package io.spinecut.cluster.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.proto.QueryEntry;
import io.spinecut.cluster.queries.PagesFormat;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.queries.ResultService;
import io.spinecut.cluster.results.ArrowFormat;
import io.spinecut.cluster.results.StoredResult;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.formats.table.CellsFormat;
import io.spinecut.formats.table.CsvFormat;
import io.spinecut.formats.table.JsonLinesFormat;
import io.spinecut.formats.table.TableFormat;
import io.spinecut.results.rows.Column;
import io.spinecut.results.store.StoredTable;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BiFunction;

/** Every row of a query's table: describing, downloading and deleting them. */
public final class ResultRoutes {
  /** A range is quick to fetch again, and large beside the cost of a request. */
  private static final long RANGE_BYTES = 4 << 20;

  private static final Duration POLL = Duration.ofSeconds(10);

  private final ResultService results;
  private final Catalog catalog;
  private final Tickets tickets;

  public ResultRoutes(ResultService results, Catalog catalog, Tickets tickets) {
    this.tickets = tickets;
    this.results = results;
    this.catalog = catalog;
  }

  public void addTo(Routes routes) {
    routes.add(
        HandlerType.GET,
        "/v1/queries/{id}/result",
        Role.READ,
        QueryRoutes.auditingErrors(catalog, this::describe));
    routes.add(HandlerType.DELETE, "/v1/queries/{id}/result", Role.READ, this::release);
    routes.add(
        HandlerType.GET,
        "/v1/queries/{id}/rows",
        Role.READ,
        QueryRoutes.auditingErrors(catalog, this::download));
  }

  private void describe(Context context, Caller caller) {
    ResultService.Rows rows = rows(context, caller, QueryRoutes.waitOf(context));
    if (!(rows.result() instanceof StoredResult result)) {
      Json.reply(context, 202, QueryJson.of(rows.state()));
      return;
    }
    StoredTable table = result.table();
    ObjectNode body = QueryJson.heading(rows.state().entry());
    ArrayNode columns = body.putArray("columns");
    for (Column column : table.columns()) {
      columns
          .addObject()
          .put("name", column.name())
          .put("type", Json.word(column.type()))
          .put("nodes", column.hasNodes());
    }
    body.put("rows", table.rows()).put("bytes", table.bytes());
    ArrayNode ranges = body.putArray("ranges");
    Arrays.stream(table.ranges(RANGE_BYTES)).forEach(ranges::add);
    Json.reply(context, 200, body);
  }

  private ResultService.Rows rows(Context context, Caller caller, Duration wait) {
    return results.rows(caller.user(), QueryRoutes.id(context), isWhole(context), wait);
  }

  static boolean isWhole(Context context) {
    return Requests.flag(context, "whole", true);
  }

  /** It waits for as long as it takes, so that no progress report is saved as a file of rows. */
  private void download(Context context, Caller caller) throws IOException {
    BiFunction<StoredTable, Boolean, TableFormat> formatting = format(context);
    long offset = Requests.number(context, "offset", Long.MAX_VALUE).orElse(0);
    long limit = Requests.number(context, "limit", Long.MAX_VALUE).orElse(Long.MAX_VALUE);
    boolean heading = Requests.flag(context, "heading", true);
    ResultService.Rows rows = rows(context, caller, POLL);
    while (rows.result() == null) {
      Guard.checkNotRevoked(context);
      rows = rows(context, caller, POLL);
    }
    StoredResult result = rows.result();
    QueryEntry entry = rows.state().entry();
    long left = Math.max(0, result.table().rows() - offset);
    QueryRoutes.audit(context, entry);
    TableFormat format = formatting.apply(result.table(), rows.haveEarlierArrowForm());
    context
        .header("Content-Disposition", "attachment")
        .header("Spinecut-Version", Long.toString(entry.getVersion().getNumber()))
        .header("Spinecut-Rows", Long.toString(Math.min(left, limit)));
    if (Requests.parameter(context, "format").filter("parquet"::equals).isPresent()) {
      result.writeParquet(
          offset, limit, ApiServer.stream(context, "application/vnd.apache.parquet"));
      return;
    }
    OutputStream out = ApiServer.stream(context, format.mediaType());
    if (heading) {
      out.write(format.heading());
    }
    result.write(format, offset, limit, out);
    if (limit >= left) {
      out.write(format.ending());
    }
  }

  private static BiFunction<StoredTable, Boolean, TableFormat> format(Context context) {
    return switch (Requests.parameter(context, "format").orElse("csv")) {
      case "csv" ->
          (table, _) -> new CsvFormat(Column.forHeading(table.columns(), table.rows() > 0));
      case "jsonl" -> (table, _) -> new JsonLinesFormat(table.columns());
      case "arrow", "parquet" -> (table, isEarlier) -> new ArrowFormat(table.columns(), isEarlier);
      case CellsFormat.NAME -> (_, _) -> new CellsFormat();
      case "pages" -> (table, _) -> new PagesFormat(table);
      default ->
          throw SpinecutException.invalid(
              "BAD_REQUEST", "'format' is csv, jsonl, arrow, parquet or pages");
    };
  }

  private void release(Context context, Caller caller) {
    String id = QueryRoutes.id(context);
    QueryEntry entry =
        catalog.query(caller.user(), id).orElseThrow(() -> QueryService.noSuchQuery(id));
    tickets.run(context, it -> results.release(entry, it));
    Json.reply(context, 200, QueryJson.heading(entry));
  }
}
