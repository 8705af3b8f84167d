package io.spinecut.reference.workload;

import java.util.Map;

/** The folds of the documentation, but for Q6, each summed over the outermost items. */
final class ShippedFolds {
  private static final int VARIANTS = 2000;
  private static final String HEIGHT =
      "declare function local:height($n) { 1 + max((0, $n/CHILDREN/local:height(.))) };\n";

  private final Dialect dialect;
  private long heights;
  private long paths;
  private long covers;
  private long diameters;
  private long truths;
  private long balances;

  ShippedFolds(Dialect dialect) {
    this.dialect = dialect;
  }

  void add(Children.Item item, boolean outermost) {
    truths += item.truth() ? 1 : 0;
    if (outermost) {
      heights += item.height();
      paths += item.heaviestPath();
      covers += item.cover();
      diameters += item.diameter();
      balances += item.balance();
    }
  }

  Map<QueryClass, Family> families() {
    return Map.of(
        QueryClass.HEIGHT,
        family(heights, HEIGHT + "sum(TOPS/local:height(.))"),
        QueryClass.HEAVIEST_PATH,
        family(
            paths,
            """
            declare function local:path($n) {
              if ($n/CHILDREN) then $n/WEIGHT + max($n/CHILDREN[WEIGHT]/local:path(.)) else number($n/WEIGHT)
            };
            sum(TOPS/local:path(.))\
            """),
        QueryClass.VERTEX_COVER,
        family(
            covers,
            """
            declare function local:in($n) { 1 + sum($n/CHILDREN/min((local:in(.), local:out(.)))) };
            declare function local:out($n) { sum($n/CHILDREN/local:in(.)) };
            sum(TOPS/min((local:in(.), local:out(.))))\
            """),
        QueryClass.DIAMETER,
        family(
            diameters,
            HEIGHT
                + """
                declare function local:diameter($n) {
                  max((0, for $c in $n/CHILDREN return (
                    local:diameter($c),
                    local:height($c) + max((0, $c/following-sibling::SIBLING/local:height(.))))))
                };
                sum(TOPS/local:diameter(.))\
                """),
        QueryClass.CIRCUIT,
        family(
            truths,
            """
            declare function local:value($n) {
              if (not($n/CHILDREN)) then $n/WEIGHT > 0
              else if ($n/self::%s) then every $c in $n/CHILDREN satisfies local:value($c)
              else if ($n/self::%s) then not($n/CHILDREN[local:value(.)])
              else some $c in $n/CHILDREN satisfies local:value($c)
            };
            count(//%s[local:value(.)])\
            """
                .formatted(dialect.named(0), dialect.named(1), dialect.anyItem())),
        QueryClass.ORDERED_FOLD,
        family(
            balances,
            """
            declare function local:balance($n) {
              $n/WEIGHT + sum(for $c in $n/CHILDREN return
                if ($c/preceding-sibling::SIBLING) then -local:balance($c) else local:balance($c))
            };
            sum(TOPS/local:balance(.))\
            """));
  }

  private Family family(long answer, String template) {
    String text =
        template
            .replace("CHILDREN", dialect.children())
            .replace("SIBLING", dialect.child())
            .replace("WEIGHT", dialect.weight())
            .replace("TOPS", dialect.tops().isEmpty() ? "/*" : dialect.tops());
    return Family.of(
        VARIANTS, variant -> text + " + " + variant, variant -> Long.toString(answer + variant));
  }
}
