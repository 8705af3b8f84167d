package io.spinecut.bench.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.bench.results.Orders.Order;
import io.spinecut.client.RowFormat;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.util.Comparator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.jspecify.annotations.Nullable;

/** A query for every one of the {@link Orders}, and the check of a file of its rows. */
enum Listing {
  UNSORTED(""),
  BY_NUMBER("order by $o/amount descending"),
  BY_STRING("order by $o/customer");

  private final String clause;

  Listing(String clause) {
    this.clause = clause;
  }

  /** No two numbers give the same text, and all give the same rows. */
  String query(int number) {
    return "for $o in /json/_ where $o/id > -%d %s return [$o/id, $o/customer, $o/amount]"
        .formatted(number + 1, clause);
  }

  private Comparator<Order> order() {
    Comparator<Order> byKey =
        switch (this) {
          case UNSORTED -> (_, _) -> 0;
          case BY_NUMBER -> Comparator.comparingLong(Order::cents).reversed();
          case BY_STRING -> Comparator.comparing(Order::customer);
        };
    return byKey.thenComparingLong(Order::id);
  }

  /**
   * Every row must be an order's, each after the last in strict order, and as many as there are.
   */
  void check(Orders orders, RowFormat format, InputStream file) throws IOException {
    Tally tally = new Tally(orders, order());
    if (format == RowFormat.ARROW) {
      checkArrow(file, tally);
    } else {
      checkLines(format == RowFormat.CSV, file, tally);
    }
    require(tally.rows == orders.count(), tally.rows + " rows in all");
  }

  private static void checkLines(boolean csv, InputStream file, Tally tally) throws IOException {
    var lines = new BufferedReader(new InputStreamReader(file, UTF_8));
    require(!csv || "id,customer,amount".equals(lines.readLine()), "the heading");
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      Order order = tally.next(Long.parseLong(line, line.indexOf(':') + 1, line.indexOf(','), 10));
      require(line.equals(csv ? order.csv() : order.json()), line);
    }
  }

  private static void checkArrow(InputStream file, Tally tally) throws IOException {
    try (var memory = new RootAllocator();
        var reader = new ArrowStreamReader(file, memory)) {
      VectorSchemaRoot batch = reader.getVectorSchemaRoot();
      while (reader.loadNextBatch()) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          Order order = tally.next((Long) batch.getVector(0).getObject(row));
          BigDecimal amount = (BigDecimal) batch.getVector(2).getObject(row);
          require(
              order.customer().equals(batch.getVector(1).getObject(row).toString())
                  && amount.compareTo(BigDecimal.valueOf(order.cents(), 2)) == 0,
              order);
        }
      }
    }
  }

  private static void require(boolean right, Object what) {
    if (!right) {
      throw new IllegalStateException("the result is wrong at: " + what);
    }
  }

  private static final class Tally {
    private final Orders orders;
    private final Comparator<Order> order;
    private @Nullable Order last;
    long rows;

    Tally(Orders orders, Comparator<Order> order) {
      this.orders = orders;
      this.order = order;
    }

    Order next(long id) {
      Order next = orders.order(id);
      require(
          id >= 0 && id < orders.count() && (last == null || order.compare(last, next) < 0), next);
      last = next;
      rows++;
      return next;
    }
  }
}
