package io.spinecut.query.physical;

/**
 * What the labels on a {@link io.spinecut.tree.Rim} say of a scan: whether its first input may be
 * present, and whether its result may be wanted, on the roots of the parts and above their holes.
 *
 * @param wantedOnEdges whether it may be wanted on a root, or on a child of a node above a hole
 * @param lastOnAnySpine whether its last input may be present above a hole, even that of a larger
 *     part
 */
public record Crossing(
    boolean givenAtRoots,
    boolean givenOnSpines,
    boolean wantedAtRoots,
    boolean wantedOnSpines,
    boolean wantedOnEdges,
    boolean lastOnAnySpine) {}
