package io.spinecut.tree.format.v3;

/**
 * What a {@link ColumnHeader} says of timestamps in several {@link ClockForm}s, in place of a
 * spelling. Their limb holds instants. The part after it lists the forms, each as its code and its
 * scale, and then has each slot's as planes.
 *
 * @param leastOffset in minutes east of UTC
 */
public record MixedForms(int count, byte separator, int leastOffset, int greatestOffset) {
  public static final int MAX_COUNT = 512;
  static final int FORM_BYTES = Long.BYTES + Integer.BYTES;

  public long code() {
    return (long) count << 48
        | (leastOffset & 0xFFFFL) << 32
        | (greatestOffset & 0xFFFFL) << 16
        | (separator & 0xFF);
  }

  static MixedForms of(long code) {
    return new MixedForms(
        (int) (code >>> 48), (byte) code, (short) (code >>> 32), (short) (code >>> 16));
  }
}
