package io.spinecut.tree;

/**
 * What the unscaled numbers of a {@link Limb} add up to within its tile. A lane's numbers count as
 * their rows'.
 *
 * @param above has each row's sum over its ancestors, with its own number and without
 * @param below the same over its descendants
 * @param aboveHole the sum over the hole's ancestors, or 0
 * @param total the sum of all the numbers
 */
public record TileSums(Range above, Range below, long aboveHole, long total) {
  /** The narrowest closed range that has some sums. */
  public record Range(long least, long greatest) {}
}
