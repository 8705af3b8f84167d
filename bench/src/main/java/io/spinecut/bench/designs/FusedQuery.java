package io.spinecut.bench.designs;

/** One query as fused loops over each tile's columns, with no operators in between. */
interface FusedQuery {
  /** Tiles are visited in preorder, and each hands what its hole sees straight to its children. */
  long run(TileLayout tiles);
}
