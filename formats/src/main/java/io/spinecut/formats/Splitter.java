package io.spinecut.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.formats.source.Block;
import io.spinecut.formats.source.Boundary;
import io.spinecut.formats.source.Bytes;
import io.spinecut.formats.source.Encodings;
import io.spinecut.formats.source.Limits;
import io.spinecut.formats.source.Skimmer;
import io.spinecut.formats.source.SourceDigest;
import io.spinecut.formats.source.SourceSlice;
import io.spinecut.formats.source.SourceSlice.Ending;
import io.spinecut.formats.source.Transcoder;
import io.spinecut.formats.xml.Dtd;
import io.spinecut.formats.xml.XmlHeader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;
import org.apache.commons.io.input.TeeInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a source into slices that can be tokenized in any order, anywhere. It is the one sequential
 * stage of an ingest, so it only skims, and it holds one slice at a time. It never closes its
 * stream, which must already be {@linkplain io.spinecut.formats.source.Compression#unpack
 * unpacked}.
 *
 * <p>Several splitters can share a source. Each {@linkplain #resume starts} at a {@linkplain
 * Prolog#guess guessed} boundary and {@linkplain #stopNear stops} at the next one, and a {@link
 * SliceChain} then proves or refutes the guesses.
 */
public final class Splitter {
  public static final int MAX_SLICE_BYTES = 1 << 30;

  /** A cut is chosen only where the longest reference after it can be seen whole. */
  private static final int MARGIN = Limits.NAME_BYTES + Bytes.PADDING;

  private static final int OVERFLOW_BYTES = Limits.MARKUP_BYTES + (1 << 20);

  /** How often a long token is in memory: the window is copied as it grows. */
  private static final int COPIES = 2;

  /** The same with the original's doubling buffer, and the copies that measure it. */
  private static final int TRANSCODED_COPIES = 10;

  private static final int FIRST_READ_BYTES = 4 << 10;

  /** Memory and work go by nodes, so a source denser than this gets shorter slices. */
  private static final int BYTES_PER_NODE = 4;

  private static final int NODES_IN_ANY_SLICE = 1 << 16;

  /** A slice may end within this share of its size before it, if it is no smaller than the next. */
  private static final int CHOICE_SHARE = 16;

  private static final int SMALLEST_WITH_CHOICE = 4 << 10;

  private final Window window;
  private final Prolog prolog;
  private final Skimmer skimmer;
  private final int sliceBytes;
  private final int mostNodes;
  private Boundary boundary;
  private long stopOffset = Long.MAX_VALUE;
  private long seamOffset = Long.MAX_VALUE;
  private LongConsumer heap = _ -> {};
  private @Nullable LongSupplier lateStop;
  private boolean finished;
  private int transcodedChecksum;
  private byte[] transcodedDigest = {};

  private Splitter(Window window, Prolog prolog, Boundary from, int sliceBytes) {
    if (sliceBytes < 1 || sliceBytes > MAX_SLICE_BYTES) {
      throw new IllegalArgumentException("a slice takes 1 byte to 1 GiB, not " + sliceBytes);
    }
    this.window = window;
    this.prolog = prolog;
    this.sliceBytes = sliceBytes;
    mostNodes = Math.max(NODES_IN_ANY_SLICE, sliceBytes / BYTES_PER_NODE);
    skimmer = prolog.skimmer(mostNodes);
    boundary = from;
  }

  /**
   * Starts at the beginning of a source and reads its prolog.
   *
   * @param dtd the content of an external DTD, if the user supplied one
   * @param sliceBytes a slice ends at a good cut shortly before this many bytes, or else at the
   *     first legal one after them, or after a quarter as many nodes
   * @throws io.spinecut.tree.error.SpinecutException if the prolog is malformed
   */
  public static Splitter open(
      InputStream source, Format format, byte @Nullable [] dtd, int sliceBytes) throws IOException {
    return open(source, format, dtd, sliceBytes, _ -> {});
  }

  /** The same. {@code heap} hears what the prolog takes in all before it is used, and may throw. */
  public static Splitter open(
      InputStream source, Format format, byte @Nullable [] dtd, int sliceBytes, LongConsumer heap)
      throws IOException {
    var peeked = new PushbackInputStream(source, XmlHeader.DECLARATION_BYTES);
    byte[] head = peeked.readNBytes(XmlHeader.DECLARATION_BYTES);
    peeked.unread(head);
    Charset charset =
        Objects.requireNonNullElseGet(
            Encodings.marked(head),
            () -> format == Format.XML ? XmlHeader.declaredCharset(head) : UTF_8);
    var window = new Window(peeked, charset, Boundary.START);
    XmlHeader header = format == Format.XML ? null : XmlHeader.NONE;
    for (int wanted = FIRST_READ_BYTES; header == null; wanted *= 4) {
      heap.accept(2L * wanted);
      window.fill(wanted);
      header = XmlHeader.read(window.bytes, window.limit, !window.ended, charset, dtd, heap);
    }
    return new Splitter(window, new Prolog(format, charset, header), Boundary.START, sliceBytes);
  }

  /** Goes on from a boundary, with a stream that stands at the boundary's offset. */
  public static Splitter resume(InputStream rest, Prolog prolog, Boundary from, int sliceBytes) {
    return new Splitter(new Window(rest, prolog.charset(), from), prolog, from, sliceBytes);
  }

  /**
   * Goes on from the first boundary that can be guessed after the stream's offset, or gives null if
   * there is none before {@code stop}.
   */
  public static @Nullable Splitter guess(
      InputStream input, Prolog prolog, long offset, long stop, int sliceBytes) throws IOException {
    for (long at = offset; at < stop; at += Prolog.GUESS_WINDOW_BYTES) {
      byte[] window = input.readNBytes(Prolog.GUESS_WINDOW_BYTES);
      Boundary guess = prolog.guess(window, at, sliceBytes);
      if (guess != null) {
        int skipped = (int) (guess.offset() - at);
        var rest = new ByteArrayInputStream(window, skipped, window.length - skipped);
        return resume(new SequenceInputStream(rest, input), prolog, guess, sliceBytes);
      }
      if (window.length < Prolog.GUESS_WINDOW_BYTES) {
        break;
      }
    }
    return null;
  }

  /**
   * As {@link #stopAt}, for an offset that is known by the time that the stream gives the byte
   * there.
   */
  public void stopOnceKnown(LongSupplier offset) {
    lateStop = offset;
  }

  /**
   * Makes the last slice end at the first legal cut at or after the offset. The stream must go on
   * past it: about 200 KB as a rule, and to the end of the token if the offset falls inside one.
   */
  public void stopAt(long offset) {
    stopOffset = offset;
  }

  /**
   * Makes the last slice end at the best cut in the 256 KiB after the offset, unless {@link
   * #stopAt} comes within them. The stream must go on that much further.
   */
  public void stopNear(long offset) {
    seamOffset = offset;
  }

  /**
   * {@code heap} hears what a long token takes beyond its slice before it is read, and may throw.
   */
  public void askBeforeGrowing(LongConsumer heap) {
    this.heap = heap;
  }

  public Prolog prolog() {
    return prolog;
  }

  /** Where the next slice starts. */
  public Boundary boundary() {
    return boundary;
  }

  /** The CRC-32C of the slice just given out, in the source's own encoding. */
  public int checksum(SourceSlice last) {
    return window.original == null
        ? crc32c(last.bytes(), last.start(), last.end())
        : transcodedChecksum;
  }

  /**
   * The {@link SourceDigest} of the slice just given out, if it was transcoded. Otherwise this is
   * empty: the slice has the source's bytes, so this stage need not spend the time.
   */
  public byte[] transcodedDigest() {
    return transcodedDigest;
  }

  private static int crc32c(byte[] bytes, int from, int to) {
    var checksum = new CRC32C();
    checksum.update(bytes, from, to - from);
    return (int) checksum.getValue();
  }

  /** The next slice, or null. Its bytes are the splitter's own, and valid until the next call. */
  public @Nullable SourceSlice next() throws IOException {
    return next(sliceBytes);
  }

  /** The same, for a slice that is to be smaller than usual. */
  public @Nullable SourceSlice next(int wantedBytes) throws IOException {
    if (lateStop != null && !finished && boundary.offset() < stopOffset) {
      fillToStop(Math.min(sliceBytes, wantedBytes) + MARGIN, lateStop);
    }
    if (finished || boundary.offset() >= Math.min(stopOffset, seamOffset)) {
      return null;
    }
    int skipped = boundary.offset() == 0 ? prolog.header().end() : 0;
    Seam seam = Seam.forSlicesOf(sliceBytes);
    boolean hasSeam = stopOffset - seamOffset > seam.to();
    long untilStop = (hasSeam ? seamOffset : stopOffset) - boundary.offset();
    boolean isLast = untilStop <= Math.min(sliceBytes, wantedBytes);
    int size = Math.max(skipped + 1, isLast ? (int) untilStop : Math.min(sliceBytes, wantedBytes));
    if (!boundary.knowsDepth()) {
      learnDepth(size + seam.to() + MARGIN);
    }
    Cut best = null;
    if (isLast && hasSeam) {
      best = bestCut(skipped, size + seam.from(), size + seam.to());
    } else if (!isLast && size >= SMALLEST_WITH_CHOICE) {
      best = bestCut(skipped, size - size / CHOICE_SHARE, size);
    }
    return best != null ? slice(skipped, best, Ending.CUT) : sliceAfter(skipped, size);
  }

  /** It reads by steps, so as not to go far past the stop. */
  private void fillToStop(int wanted, LongSupplier stop) throws IOException {
    while (stop.getAsLong() == Long.MAX_VALUE
        && !window.ended
        && window.limit - window.start < wanted) {
      window.readMore(wanted);
    }
    stopOffset = stop.getAsLong();
  }

  /** A range that began inside a record of JSON Lines learns its depth where that record ends. */
  private void learnDepth(int ahead) throws IOException {
    window.fill(ahead);
    int top = skimmer.findTop(window.bytes, window.start, window.limit);
    if (top >= 0) {
      Skimmer whole = prolog.skimmer(Long.MAX_VALUE);
      var _ =
          whole.findCut(window.bytes, window.start, top, top, boundary.state(), boundary.depth());
      boundary = boundary.with(boundary.line(), Math.max(0, boundary.depth() - whole.depth()));
    }
  }

  /** The best cut between two distances from the slice's start, if the source goes on past them. */
  private @Nullable Cut bestCut(int skipped, int from, int to) throws IOException {
    if (from <= skipped || prolog.header().dtd().hasLargeEntities()) {
      return null;
    }
    window.fill(to + 1 + MARGIN);
    int start = window.start;
    if (window.limit - start <= to) {
      return null;
    }
    return new Cut(start + skipped, boundary.state(), boundary.depth())
        .bestAhead(skimmer, window.bytes, start + from, start + to, start + to + 1);
  }

  /** Ends a slice at the first legal cut after so many bytes. */
  private SourceSlice sliceAfter(int skipped, int size) throws IOException {
    // Failing to find a cut means skimming again, so a large slice looks further at once.
    int firstLook = Math.clamp(size / 8, FIRST_READ_BYTES, 2 * Limits.UNCUT_VALUE_BYTES);
    for (int beyond = firstLook; ; beyond = further(beyond)) {
      if (beyond > firstLook) {
        heap.accept((long) beyond * (window.original == null ? COPIES : TRANSCODED_COPIES));
      }
      window.fill(size + beyond + MARGIN);
      int start = window.start;
      int limit = window.ended ? window.limit : window.limit - MARGIN;
      int target = shrinkForEntities(start + skipped, Math.min(start + size, limit));
      int cut =
          target >= limit && boundary.knowsDepth() && limit - start <= mostNodes
              ? -1
              : skimmer.findCut(
                  window.bytes, start + skipped, target, limit, boundary.state(), boundary.depth());
      if (cut >= 0) {
        return slice(skipped, cut, Ending.CUT);
      }
      if (window.ended) {
        if (!boundary.knowsDepth()) {
          // If the document is whole, it closes here exactly what is open.
          boundary =
              boundary.with(boundary.line(), Math.max(0, boundary.depth() - skimmer.depth()));
        }
        return slice(skipped, limit, Ending.END_OF_INPUT);
      }
      if (beyond >= OVERFLOW_BYTES && counted(target, limit) >= OVERFLOW_BYTES) {
        Arrays.fill(window.bytes, limit, limit + Bytes.PADDING, (byte) 0);
        return slice(skipped, limit, Ending.OVERFLOW);
      }
    }
  }

  private static int further(int beyond) {
    return beyond < OVERFLOW_BYTES ? Math.min(4 * beyond, OVERFLOW_BYTES) : beyond + OVERFLOW_BYTES;
  }

  private int counted(int from, int to) {
    return prolog.format() == Format.XML && window.original == null
        ? Limits.countedBytes(window.bytes, from, to)
        : to - from;
  }

  /** Ends a slice early once its entities expand to as much again, to keep workers' memory flat. */
  private int shrinkForEntities(int from, int target) {
    Dtd dtd = prolog.header().dtd();
    long expanded = 0;
    for (int at = from; dtd.hasLargeEntities() && (at = nextAmpersand(at, target)) < target; at++) {
      expanded += dtd.largeExpansion(window.bytes, at);
      if (expanded > sliceBytes) {
        return at + 1;
      }
    }
    return target;
  }

  private int nextAmpersand(int from, int to) {
    return Bytes.indexOf(window.bytes, from, to, '&');
  }

  private SourceSlice slice(int skipped, int end, Ending ending) {
    return slice(skipped, new Cut(end, skimmer.state(), skimmer.depth()), ending);
  }

  private SourceSlice slice(int skipped, Cut cut, Ending ending) {
    int end = cut.at();
    byte[] bytes = window.bytes;
    int start = window.start;
    Boundary from = boundary;
    Dtd dtd = prolog.header().dtd();
    long expanded = from.expandedBytes();
    int overdrawnAt = Integer.MAX_VALUE;
    long offset = from.offset();
    int measured = start;
    for (int at = start + skipped;
        dtd.hasLargeEntities() && (at = nextAmpersand(at, end)) < end;
        at++) {
      offset += Encodings.sourceLength(prolog.charset(), bytes, measured, at);
      measured = at;
      expanded += dtd.largeExpansion(bytes, at);
      if (expanded > Limits.EXPANSION_BYTES + Limits.EXPANSION_RATIO * offset) {
        overdrawnAt = Math.min(overdrawnAt, at - start);
      }
    }
    offset =
        from.offset()
            + (window.original == null
                ? end - start
                : Encodings.sourceLength(
                    prolog.charset(), bytes, start, end, window.original.view()));
    finished = ending != Ending.CUT;
    boundary =
        finished
            ? new Boundary(offset, from.line(), from.depth(), 0, expanded, true)
            : new Boundary(
                offset,
                from.line() + Block.count(bytes, start, end, '\n'),
                cut.depth(),
                cut.state(),
                expanded,
                window.source instanceof Transcoder decoded && decoded.isConfirmedBefore(offset));
    window.start = end;
    if (window.original != null) {
      window.original.take(
          offset - from.offset(),
          (original, length) -> {
            transcodedChecksum = crc32c(original, 0, length);
            transcodedDigest =
                new SourceDigest(from.offset()).update(original, 0, length).toBytes();
          });
    }
    return new SourceSlice(bytes, start, end, from, boundary, ending, overdrawnAt);
  }

  /** A window's bytes as they were before transcoding. */
  private static final class Original extends ByteArrayOutputStream {
    synchronized ByteBuffer view() {
      return ByteBuffer.wrap(buf, 0, count);
    }

    /** Shows the first bytes, and drops them. After an error there may be too few. */
    synchronized void take(long wanted, ObjIntConsumer<byte[]> reader) {
      int length = (int) Math.min(wanted, count);
      reader.accept(buf, length);
      count -= length;
      System.arraycopy(buf, length, buf, 0, count);
    }
  }

  /** The bytes read and not yet handed out, in UTF-8, followed by zero padding. */
  private static final class Window {
    /** Larger reads make the JDK allocate a native buffer of that size. */
    private static final int READ_BYTES = 256 << 10;

    final InputStream source;
    final @Nullable Original original;
    byte[] bytes = new byte[Bytes.PADDING];
    int start;
    int limit;
    boolean ended;

    Window(InputStream raw, Charset charset, Boundary from) {
      original = charset.equals(UTF_8) ? null : new Original();
      source =
          original == null ? raw : new Transcoder(new TeeInputStream(raw, original), charset, from);
    }

    void fill(int wanted) throws IOException {
      while (!ended && limit - start < wanted) {
        readMore(wanted);
      }
      Arrays.fill(bytes, limit, limit + Bytes.PADDING, (byte) 0);
    }

    void readMore(int wanted) throws IOException {
      if (limit + Bytes.PADDING == bytes.length) {
        makeRoom(wanted);
      }
      int room = Math.min(bytes.length - Bytes.PADDING - limit, READ_BYTES);
      int count = source.read(bytes, limit, Math.min(room, wanted - (limit - start) + MARGIN));
      ended = count < 0;
      limit += Math.max(0, count);
    }

    /** Grows by steps, so that a small source never pays for a large slice size. */
    private void makeRoom(int wanted) {
      int held = limit - start;
      int capacity = (int) Math.min(wanted + 2L * MARGIN, Math.max(FIRST_READ_BYTES, 8L * held));
      byte[] next =
          capacity + Bytes.PADDING > bytes.length ? new byte[capacity + Bytes.PADDING] : bytes;
      System.arraycopy(bytes, start, next, 0, held);
      bytes = next;
      start = 0;
      limit = held;
    }
  }
}
