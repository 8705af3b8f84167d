package io.spinecut.tree;

/** What a row of a {@link Tile} stands for. The first six are the nodes of the data model. */
public enum NodeKind {
  DOCUMENT,
  ELEMENT,
  ATTRIBUTE,
  TEXT,
  COMMENT,
  PROCESSING_INSTRUCTION,
  /** A part of a long text node's content, and a child row of that node. */
  TEXT_FRAGMENT,
  /** A part of a long comment's or processing instruction's content, and a child row of it. */
  NOTE_FRAGMENT,
  /** The leaf that stands for whatever fills the hole. */
  HOLE;

  public boolean isNode() {
    return ordinal() <= PROCESSING_INSTRUCTION.ordinal();
  }
}
