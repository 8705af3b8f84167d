package io.spinecut.synthetic;

/**
 * What a realistic shape calls its parts.
 *
 * @param list the XML root element of a {@linkplain Shape#isList list}
 * @param item an item's XML element
 * @param children the JSON member that holds an item's children
 */
public record Schema(String list, String item, String children) {
  public static Schema of(Shape shape) {
    return switch (shape) {
      case RECORDS -> new Schema("records", "record", "parts");
      case VERSIONS -> new Schema("", "version", "previous");
      case THREADS -> new Schema("forum", "post", "replies");
      default -> throw new IllegalArgumentException(shape + " is not a realistic shape");
    };
  }
}
