package io.spinecut.results.rows;

/** Reads the components of a {@link NodeCell} in place. Each reader stands on its cell. */
public final class NodeParts {
  public final Cells position = new Cells();
  public final Cells jsonType = new Cells();
  public final Cells text = new Cells();
  public final Cells depth = new Cells();
  public final Cells kind = new Cells();
  public final Cells name = new Cells();
  public final Cells cut = new Cells();
  public final Cells wholeLeaf = new Cells();

  /** It stands before the first name, and each name is followed by its value. */
  public final Cells attributes = new Cells();

  private final Cells[] inOrder = {position, jsonType, text, depth, kind, name, cut, wholeLeaf};

  /** Moves to the node that a reader stands on. */
  public NodeParts open(Cells node) {
    int at = node.start();
    for (Cells part : inOrder) {
      at = part.open(node.bytes(), at, node.end()).next().end();
    }
    attributes.open(node.bytes(), at, node.end());
    return this;
  }

  public boolean isElement() {
    return kind.bytes()[kind.start()] == 'e';
  }

  /** Whether the text is all of a JSON array or object. */
  public boolean isJsonText() {
    return !jsonType.isBlank() && valueKind() == CellKind.NODE && !cut.isTrue() && !text.isBlank();
  }

  /**
   * What the text is if this is a JSON scalar, with a number as it was spelled, or else NODE. A
   * number that is cut short is only a string.
   */
  public CellKind valueKind() {
    if (jsonType.isBlank()) {
      return CellKind.NODE;
    }
    byte[] type = jsonType.bytes();
    return switch (type[jsonType.start()]) {
      case 's' -> CellKind.STRING;
      case 'b' -> CellKind.BOOLEAN;
      case 'n' ->
          type[jsonType.start() + 2] != 'm'
              ? CellKind.EMPTY
              : cut.isTrue() ? CellKind.STRING : CellKind.NUMBER;
      default -> CellKind.NODE;
    };
  }
}
