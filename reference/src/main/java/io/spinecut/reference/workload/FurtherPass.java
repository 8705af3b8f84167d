package io.spinecut.reference.workload;

import io.spinecut.synthetic.Fields;
import io.spinecut.synthetic.ItemVisitor;
import io.spinecut.synthetic.SyntheticDocument;
import java.util.EnumMap;
import java.util.Map;

/**
 * The pass that answers the classes outside the {@linkplain QueryClass#STANDARD standard mix}. Only
 * a level that has a finished child holds totals, and all but the innermost wait on a stack.
 */
final class FurtherPass implements ItemVisitor {
  private static final Children NO_CHILDREN = new Children();

  private final Fields fields;
  private final long topDepth;
  private final SpillingStack levels;
  private final AxisCounts axes;
  private final GeneralCounts general;
  private final ShippedFolds folds;
  private final Listings listings;
  private final TextCounts texts;
  private final boolean realistic;
  private Children finished = new Children();

  /** The depth of the items that {@link #finished} covers. */
  private long finishedDepth = -1;

  private FurtherPass(SyntheticDocument document, SpillingStack levels, SpillingStack ancestors) {
    Dialect dialect = Dialect.of(document.shape(), document.notation());
    this.levels = levels;
    fields = document.fields();
    topDepth = document.shape().isList() ? 1 : 0;
    realistic = document.shape().isRealistic();
    axes = new AxisCounts(dialect, ancestors);
    general = new GeneralCounts(dialect, ancestors);
    folds = new ShippedFolds(dialect);
    listings = new Listings(dialect);
    texts = new TextCounts(dialect, fields);
  }

  static Map<QueryClass, Family> families(SyntheticDocument document) {
    try (SpillingStack levels = new SpillingStack();
        SpillingStack ancestors = new SpillingStack()) {
      FurtherPass pass = new FurtherPass(document, levels, ancestors);
      document.walk(pass);
      Map<QueryClass, Family> families = new EnumMap<>(pass.axes.families());
      families.putAll(pass.general.families());
      families.putAll(pass.folds.families());
      families.putAll(pass.listings.families());
      families.putAll(pass.texts.families());
      return families;
    }
  }

  @Override
  public void open(long id, long parent, long depth, boolean first, boolean leaf) {
    if (depth >= topDepth) {
      axes.open(fields.name(id), fields.weight(id), depth > topDepth ? fields.name(parent) : -1);
      general.open(fields.name(id), fields.weight(id));
      listings.add(fields.name(id), fields.weight(id));
    }
  }

  @Override
  public void close(long id, long depth, boolean leaf) {
    if (depth < topDepth) {
      return;
    }
    Children children = leaf ? NO_CHILDREN : finished;
    if (!leaf) {
      finished = Children.popFrom(levels);
      finishedDepth -= levels.pop();
    }
    if (finishedDepth != depth) {
      levels.push(depth - finishedDepth);
      finished.pushTo(levels);
      finished = new Children();
      finishedDepth = depth;
    }
    Children.Item item =
        children.parent(fields.name(id), fields.weight(id), realistic ? texts.read(id) : 0);
    // The two share a stack, and so close in the opposite order.
    general.close(item.name(), item.weight());
    axes.close(item, children, depth > topDepth ? finished : NO_CHILDREN);
    folds.add(item, depth == topDepth);
    texts.add(item);
    finished.add(item);
  }
}
