package io.spinecut.results.store;

import io.spinecut.results.rows.Batch;
import io.spinecut.results.rows.Buffer;
import io.spinecut.results.rows.Column;
import io.spinecut.results.rows.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Finds a page of a table that there is no room to store. Each run of the query samples a range of
 * keys, and the next looks at a tenth of that. The sample only steers: a row's place is counted.
 */
public final class Sifting {
  /** A page, and what it is a page of. */
  public record Found(List<Column> columns, Batch rows, long total) {}

  private final int limit;
  private final Buffer page = new Buffer(0);
  private int count;

  /** The next row's key is known to lie from here, and before there unless that is empty. */
  private byte[] floor = Block.NOTHING;

  private byte[] ceiling = Block.NOTHING;

  private Sifting(int limit) {
    this.limit = limit;
  }

  /** Large rows make the page shorter than the limit. */
  public static Found page(long offset, int limit, Function<Shelf, StoredTable> query) {
    Sifting search = new Sifting(limit);
    for (Sieve sieve = Sieve.ALL; ; ) {
      StoredTable table = query.apply(sieve);
      long place = offset + search.count;
      long total = 0;
      for (Excerpt section : table.excerpts) {
        if (place >= total && place - total < section.rows) {
          sieve = search.advance(sieve, section, place - total);
        }
        total += section.rows;
      }
      if (search.isFull() || offset >= total - search.count) {
        return new Found(table.columns(), Batch.of(search.page.toArray()), total);
      }
    }
  }

  private boolean isFull() {
    return count == limit || page.size() >= Excerpt.BYTES;
  }

  /** Takes the rows that it can from a place in a section, and returns where to look next. */
  private Sieve advance(Sieve used, Excerpt section, long place) {
    if (place < section.before) {
      // The end of a group's key may differ between runs, so what was known can be a row out.
      floor = Arrays.equals(floor, used.low) ? Block.NOTHING : floor;
      ceiling = used.low;
      return new Sieve(floor, ceiling);
    }
    List<byte[]> first = section.first();
    long skipped = place - section.before;
    floor = section.nextKey();
    if (skipped < first.size()) {
      take(first.subList((int) skipped, first.size()));
      floor = section.before + first.size() == section.rows ? Block.NOTHING : floor;
      ceiling = Block.NOTHING;
    } else if (skipped >= section.within) {
      floor = greater(floor, used.high);
      ceiling = Arrays.equals(ceiling, used.high) ? Block.NOTHING : ceiling;
    } else {
      ceiling = used.high;
      return around(section.sampleInOrder(), (double) skipped / section.within);
    }
    return new Sieve(floor, ceiling);
  }

  private void take(List<byte[]> rows) {
    for (int at = 0; at < rows.size() && !isFull(); at++, count++) {
      Rows.write(page, rows.get(at), 0, rows.get(at).length);
    }
  }

  /** Three standard deviations to either side. */
  private Sieve around(List<byte[]> sample, double share) {
    int middle = (int) (share * sample.size());
    int margin = 1 + (int) (1.5 * Math.sqrt(sample.size()));
    return new Sieve(
        middle < margin ? floor : greater(floor, sample.get(middle - margin)),
        middle + margin < sample.size() ? sample.get(middle + margin) : ceiling);
  }

  private static byte[] greater(byte[] one, byte[] other) {
    return Arrays.compareUnsigned(one, other) < 0 ? other : one;
  }
}
