package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.dump.Discussion;
import io.spinecut.synthetic.dump.Entities;

/** E1 to E8, on entities with thousands of keys. */
final class EntityQuestions extends Questions<Entities.Entity> {
  private static final int FIRST_EDITOR = 20;
  private static final int FIRST_RARE_PROPERTY = 2_000;

  private final Thresholds byLinks = tally(new Thresholds(3_000));
  private final Cells linksByEditor = tally(Cells.sums(VARIANTS));
  private final Samples editors = tally(new Samples(""));
  private final Thresholds byAmount = tally(new Thresholds(5_000));
  private final Cells reasons = tally(Cells.sums(Entities.REASONS));
  private final Thresholds types = tally(new Thresholds(100, Entities.TYPES.size(), Cells::sums));
  private final WordCounts words = tally(new WordCounts());
  private final Cells centsByProperty = tally(Cells.sums(VARIANTS));

  @Override
  void define() {
    form(1, "count(/json/_[links > ?])", byLinks);
    form(
        2, "sum(/json/_[editor = 'u?' and type = 'item']/links)", FIRST_EDITOR, linksByEditor::get);
    form(3, "string(/json/_[id = 'Q?']/editor)", editors);
    form(4, "count(/json/_[claims/P31/_/amount > ?])", byAmount);
    long given = reasons.values().filter(count -> count > 0).count();
    form(
        5,
        v -> with("count(distinct-values(/json/_[retired != '?']/retired))", Entities.reason(v)),
        v -> given - Long.signum(reasons.get(v)));
    form(
        6,
        topGroups("/json/_[links > ?]", "$n/type"),
        types.base(),
        v -> topRows(types, v, Entities.TYPES::get));
    form(7, "count(/json/_[contains(label, '?')])", words);
    form(
        8,
        "sum(/json/_/claims/P?/_/amount)",
        FIRST_RARE_PROPERTY,
        v -> text(centsByProperty.get(v), 2));
  }

  @Override
  void add(Entities.Entity entity) {
    byLinks.count(entity.links());
    linksByEditor.add(entity.editor() - FIRST_EDITOR, entity.type() == 0 ? entity.links() : 0);
    editors.offer(entity.number(), () -> Discussion.authorName(entity.editor()));
    reasons.add(entity.retired(), 1);
    types.add(entity.type(), entity.links(), 1);
    words.add(entity.label());
    for (Entities.Claim claim : entity.claims()) {
      int most = 0;
      for (Entities.Statement statement : claim.statements()) {
        most = Math.max(most, statement.cents());
        centsByProperty.add(claim.property() - FIRST_RARE_PROPERTY, statement.cents());
      }
      if (claim.property() == 31) {
        byAmount.count(Math.ceilDiv(most, 100));
      }
    }
  }
}
