package io.spinecut.bench.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import io.spinecut.synthetic.Notation;
import io.spinecut.synthetic.Shape;
import io.spinecut.synthetic.SyntheticDocument;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;

/** Packs and unpacks a tile's worth of posts with LZ4, and with the compressors that lost. */
final class TextCodecComparison {
  private static final int SOURCE_BYTES = 1 << 20;
  private static final int REPEATS = 20;

  private final byte[] text;
  private final byte[] unpacked;

  private TextCodecComparison() {
    byte[] source =
        SyntheticDocument.ofSize(Shape.THREADS, Notation.XML, SOURCE_BYTES, 0, 1).toBytes();
    text =
        Pattern.compile("<text>([^<]*)")
            .matcher(new String(source, UTF_8))
            .results()
            .map(match -> match.group(1))
            .collect(Collectors.joining())
            .getBytes(UTF_8);
    unpacked = new byte[text.length];
  }

  static List<String> run() {
    return new TextCodecComparison().compare();
  }

  private List<String> compare() {
    LZ4Factory lz4 = LZ4Factory.nativeInstance();
    ToIntFunction<byte[]> fromLz4 = packed -> lz4.safeDecompressor().decompress(packed, unpacked);
    ToIntFunction<byte[]> fromZstd = packed -> (int) Zstd.decompress(unpacked, packed);
    return List.of(
        measure("LZ4", raw -> lz4.fastCompressor().compress(raw), fromLz4),
        measure("LZ4 HC 3", raw -> lz4.highCompressor(3).compress(raw), fromLz4),
        measure("zstd 1", raw -> Zstd.compress(raw, 1), fromZstd),
        measure("zstd -1", raw -> Zstd.compress(raw, -1), fromZstd));
  }

  private String measure(String codec, UnaryOperator<byte[]> pack, ToIntFunction<byte[]> unpack) {
    byte[] packed = pack.apply(text);
    double packing = speed(() -> pack.apply(text).length);
    Arrays.fill(unpacked, (byte) 0);
    double unpacking = speed(() -> unpack.applyAsInt(packed));
    if (!Arrays.equals(text, unpacked)) {
      throw new IllegalStateException(codec + " gave other text back");
    }
    return String.format(
        Locale.ROOT,
        "%-10s %5.1f%% of the text, packs %5.0f MB/s, unpacks %5.0f MB/s",
        codec,
        100.0 * packed.length / text.length,
        packing,
        unpacking);
  }

  private double speed(IntSupplier work) {
    long nanos =
        Stopwatch.nanos(() -> IntStream.generate(work).limit(REPEATS).asLongStream().sum());
    return 1e3 * REPEATS * text.length / nanos;
  }
}
