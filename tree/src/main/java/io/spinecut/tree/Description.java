package io.spinecut.tree;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a version holds, for someone about to write a first query.
 *
 * @param names the most frequent first
 * @param unlisted nodes left out of the names, of which a document may have too many to list
 * @param depths how many elements lie at each depth; the root element is at depth 1
 */
public record Description(List<Name> names, long unlisted, List<DepthBand> depths) {
  /**
   * The nodes of one kind and name.
   *
   * @param complete false if some of them are among the unlisted
   * @param values how many have a value: attributes, texts, and elements with a short text only
   * @param numbers how many of the values are numbers, between the minimum and the maximum
   */
  public record Name(
      NodeKind kind,
      String name,
      Set<JsonType> types,
      boolean complete,
      long count,
      long values,
      long numbers,
      @Nullable BigDecimal minimum,
      @Nullable BigDecimal maximum) {}

  /** The elements whose depth is in a closed range. */
  public record DepthBand(long from, long to, long elements) {}
}
