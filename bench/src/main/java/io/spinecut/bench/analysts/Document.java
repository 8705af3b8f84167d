package io.spinecut.bench.analysts;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.synthetic.BlockText;
import io.spinecut.synthetic.GeneratedDocument;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.TextBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A dump at one seed and of about one size. It keeps no record, so any size fits in memory. */
public final class Document<R> implements GeneratedDocument {
  private static final int RECORDS_A_BLOCK = 512;

  private final Dump<R> dump;
  private final long seed;
  private final long size;
  private long count;

  Document(Dump<R> dump, long seed, long size) {
    this.dump = dump;
    this.seed = seed;
    this.size = size;
  }

  @Override
  public String kind() {
    return dump.name();
  }

  @Override
  public String label() {
    return kind() + "-" + size + "-" + seed;
  }

  @Override
  public Notation notation() {
    return dump.root().isEmpty() ? Notation.JSONL : Notation.XML;
  }

  @Override
  public BlockText text() {
    return new BlockText(Math.ceilDiv(count(), RECORDS_A_BLOCK), this::write);
  }

  private void write(TextBuffer out, long block) {
    long end = Math.min(count(), (block + 1) * RECORDS_A_BLOCK);
    if (block == 0 && notation() == Notation.XML) {
      out.utf8("<?xml version=\"1.0\" encoding=\"utf-8\"?>\n<" + dump.root() + ">\n");
    }
    for (long index = block * RECORDS_A_BLOCK; index < end; index++) {
      out.utf8(dump.text(record(index))).utf8("\n");
    }
    if (end == count() && notation() == Notation.XML) {
      out.utf8("</" + dump.root() + ">\n");
    }
  }

  /** How many records make the size, to judge by the first ones, with three chains among them. */
  private synchronized long count() {
    if (count == 0) {
      long sample = 3L * Tree.treesToAChain(size);
      long bytes =
          LongStream.range(0, sample)
              .parallel()
              .map(index -> dump.text(record(index)).getBytes(UTF_8).length + 1L)
              .sum();
      count = Math.max(1, Math.round((double) size / (double) bytes * (double) sample));
    }
    return count;
  }

  /** Each draw, from 0, has the same questions with other literals. */
  public List<Question> questions(int draw) {
    return dump.questions(this, new Dice(seed, -1L - draw));
  }

  /** The records in document order, made in parallel. */
  Stream<R> all() {
    return LongStream.range(0, count()).parallel().mapToObj(this::record);
  }

  Stream<R> where(Predicate<R> condition) {
    return all().filter(condition);
  }

  /** One of the records, to take a literal from. */
  R any(Dice dice) {
    return record(dice.below(count()));
  }

  /** The record that another refers to by its index, or none if that lies past the end. */
  Stream<R> at(long index) {
    return index < count() ? Stream.of(record(index)) : Stream.empty();
  }

  private R record(long index) {
    return dump.record(index, new Dice(seed, index));
  }
}
