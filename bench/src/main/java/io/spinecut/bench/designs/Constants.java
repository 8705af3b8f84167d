package io.spinecut.bench.designs;

import io.spinecut.reference.workload.CheckedQuery;
import io.spinecut.reference.workload.QueryClass;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * All that tells one text of Q1, Q3 or Q5 on plain XML from another. The rival designs have no
 * compiler, and take these from the text.
 *
 * @param parent Q1's first name
 * @param child Q1's second name
 * @param threshold the weight to exceed in Q1 and Q3, or Q5's margin
 */
record Constants(String parent, String child, long threshold) {
  private static final Pattern CHILDREN = Pattern.compile("//(\\w)/(\\w)\\[@w > (-?\\d+)]");
  private static final Pattern HEAVY = Pattern.compile("or @w > (-?\\d+)");
  private static final Pattern MARGIN = Pattern.compile("([-+]) (\\d+)]");

  static Constants of(CheckedQuery query) {
    Matcher children = CHILDREN.matcher(query.text());
    Matcher heavy = HEAVY.matcher(query.text());
    Matcher margin = MARGIN.matcher(query.text());
    if (children.find()) {
      return new Constants(children.group(1), children.group(2), Long.parseLong(children.group(3)));
    }
    return switch (query.form()) {
      case QueryClass.Q3 ->
          new Constants("", "", heavy.find() ? Long.parseLong(heavy.group(1)) : Short.MAX_VALUE);
      case QueryClass.Q5 ->
          new Constants(
              "", "", margin.find() ? Long.parseLong(margin.group(1) + margin.group(2)) : 0);
      default -> throw new IllegalArgumentException("no rival design runs " + query.text());
    };
  }
}
