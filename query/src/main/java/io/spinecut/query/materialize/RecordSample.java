package io.spinecut.query.materialize;

import io.spinecut.query.projection.Ancestry;
import io.spinecut.query.projection.Column;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The scalars of some of a document's records, which are the first nodes below its root to be many.
 *
 * @param rows the path to the records
 * @param count how many the document has
 * @param size how many of them were drawn
 */
record RecordSample(String rows, long count, int size, List<SampledColumn> columns) {
  private static final int WANTED = 600;
  private static final int DEEPEST_RECORDS = 4;
  private static final int MOST_OBJECTS = 16;
  private static final int MOST_COLUMNS = 48;

  /** Empty if it has too few records for a key to matter. */
  static Optional<RecordSample> of(boolean isXml, Inquirer inquirer) {
    String path = "";
    for (int depth = 1; depth <= DEEPEST_RECORDS; depth++) {
      List<List<String>> names =
          inquirer.rows(
              """
              for $node in %s/* group by $name := name($node)
              order by count($node) descending return [$name, count($node), count($node/*)]\
              """
                  .formatted(path));
      if (names.isEmpty()) {
        break;
      }
      long count = Long.parseLong(names.getFirst().get(1));
      List<String> next =
          count >= WANTED
              ? names.getFirst()
              : names.stream()
                  .max(Comparator.comparingLong(it -> Long.parseLong(it.getLast())))
                  .orElseThrow();
      if (!Column.isPlainName(next.getFirst())) {
        break;
      }
      path += "/" + next.getFirst();
      if (count >= WANTED) {
        return Optional.of(draw(path, count, isXml, inquirer));
      }
    }
    return Optional.empty();
  }

  private static RecordSample draw(String rows, long count, boolean isXml, Inquirer inquirer) {
    BigDecimal share = new BigDecimal(WANTED).divide(new BigDecimal(count), new MathContext(3));
    String drawn = "%s[random() < %s]".formatted(rows, share.toPlainString());
    List<String> paths = scalars(drawn, isXml, inquirer);
    if (paths.isEmpty()) {
      return new RecordSample(rows, count, 0, List.of());
    }
    String cells =
        paths.stream()
            .map(it -> "substring(string($row/%s), 1, %d)".formatted(it, SampledColumn.LONGEST))
            .collect(Collectors.joining(", "));
    List<List<String>> table = inquirer.rows("for $row in %s return [%s]".formatted(drawn, cells));
    List<SampledColumn> columns =
        IntStream.range(0, paths.size())
            .mapToObj(at ->
                new SampledColumn(
                    paths.get(at),
                    table.stream().map(row -> row.get(at)).filter(it -> !it.isEmpty()).toList()))
            .toList();
    return new RecordSample(rows, count, table.size(), columns);
  }

  /** Their paths, the nearest first. None leads into an array or through a name that repeats. */
  private static List<String> scalars(String drawn, boolean isXml, Inquirer inquirer) {
    List<String> paths = new ArrayList<>();
    Queue<String> objects = new ArrayDeque<>(List.of(""));
    for (int left = MOST_OBJECTS; left > 0 && !objects.isEmpty(); left--) {
      String prefix = objects.remove();
      for (String step : isXml ? List.of("@", "") : List.of("")) {
        for (List<String> member : members(drawn + "/" + prefix + step + "*", inquirer)) {
          String path = prefix + step + member.getFirst();
          boolean hasChildren = !member.get(3).equals("0");
          if (!hasChildren) {
            paths.add(path);
          }
          if (hasChildren || !member.get(4).equals("0")) {
            objects.add(path + "/");
          }
        }
      }
    }
    return paths.stream().limit(MOST_COLUMNS).toList();
  }

  /** Of those that no parent repeats: the name, and counts of them and of what they have. */
  private static List<List<String>> members(String nodes, Inquirer inquirer) {
    return inquirer
        .rows(
            """
            for $node in %s[json-type(.) != 'array'] group by $name := name($node)
            return [$name, count($node), count($node/..), count($node[*]), count($node[attribute::*])]\
            """
                .formatted(nodes))
        .stream()
        .filter(it -> it.get(1).equals(it.get(2)) && isUsable(it.getFirst()))
        .toList();
  }

  private static boolean isUsable(String name) {
    return Column.isPlainName(name) && !name.equals("_") && !Ancestry.isReserved(name);
  }
}
