package io.spinecut.tree.bits;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SymbolKernelsTest {
  private static final int SPARE = 256;

  private final Random random = new Random(1);

  static List<SymbolKernels> kernels() {
    return List.of(new ScalarSymbolKernels(), SymbolKernels.BEST);
  }

  @ParameterizedTest
  @MethodSource("kernels")
  void bytesBecomeTheirCodesPlanesAndComeBack(SymbolKernels kernels) {
    for (int bits = 0; bits <= 8; bits++) {
      int words = 1 + random.nextInt(20);
      byte[] byteOf = new byte[256];
      byte[] codeOf = new byte[256];
      for (int code = 0; code < 256; code++) {
        byteOf[code] = (byte) (37 * code + 5);
        codeOf[byteOf[code] & 0xFF] = (byte) code;
      }
      int[] codes = random.ints(64L * words, 0, 1 << bits).toArray();
      byte[] text = new byte[3 + codes.length];
      for (int at = 0; at < codes.length; at++) {
        text[3 + at] = byteOf[codes[at]];
      }
      Planes planes = new Planes(bytes(5 + 8 * words * bits), 5, codes.length, bits);
      kernels.slice(text, 3, codeOf, planes);
      int[] unpacked = new int[codes.length + SPARE];
      planes.unpack(unpacked, new Scratch().temporary);
      assertThat(Arrays.copyOf(unpacked, codes.length)).isEqualTo(codes);
      int first = random.nextInt(words);
      byte[] spelled = text.clone();
      Arrays.fill(spelled, 3 + 64 * first, text.length, (byte) 1);
      kernels.spell(planes, first, words - first, byteOf, spelled, 3 + 64 * first);
      assertThat(spelled).isEqualTo(text);
    }
  }

  @ParameterizedTest
  @MethodSource("kernels")
  void aMatchKeepsThePlacesWhereTheKnownBitsFollow(SymbolKernels kernels) {
    for (int round = 0; round < 300; round++) {
      int words = 1 + random.nextInt(40);
      byte[] plane = bytes(8 * words + SPARE);
      int wanted = random.nextInt();
      int known = random.nextInt();
      int from = random.nextInt(8);
      long[] places = Arrays.copyOf(random.longs(words).toArray(), words + SPARE);
      long[] expected = places.clone();
      for (int place = 0; place < 64 * words; place++) {
        for (int shift = 0; shift < 8; shift++) {
          int bit = plane[from + (place + shift) / 8] >> (place + shift) % 8 & 1;
          if ((known >>> shift & 1) != 0 && bit != (wanted >>> shift & 1)) {
            Bits.clear(expected, place);
          }
        }
      }
      assertThat(kernels.match(plane, from, words, new BitPattern(wanted, known), places))
          .isEqualTo(!Bits.isEmpty(expected, 64 * words));
      assertThat(places).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @MethodSource("kernels")
  void listedBytesArePatchedBack(SymbolKernels kernels) {
    byte[] text = bytes(7 + 64 * 9);
    long[] chosen = random.longs(9).toArray();
    byte[] listed = new byte[text.length + SPARE];
    assertThat(kernels.list(text, 7, chosen, 9, listed, 2))
        .isEqualTo(2 + Bits.count(chosen, 64 * 9));
    byte[] patched = new byte[64 * 9];
    kernels.patch(listed, 2, chosen, 0, 9, patched);
    for (int at = 0; at < patched.length; at++) {
      assertThat(patched[at]).isEqualTo(Bits.get(chosen, at) ? text[7 + at] : 0);
    }
  }

  @ParameterizedTest
  @MethodSource("kernels")
  void everyGramWithoutASpaceIsHashedInAnyCase(SymbolKernels kernels) {
    for (int length = 0; length < 300; length += 1 + length / 70) {
      String text =
          random
              .ints(length, 0, 7)
              .mapToObj(at -> "ab é9Z!".substring(at, at + 1))
              .collect(joining());
      byte[] bytes = ("x" + text).getBytes(ISO_8859_1);
      byte[] lower = text.toLowerCase(Locale.ROOT).getBytes(ISO_8859_1);
      int[] hashes = new int[length + 16];
      int count = kernels.hashGrams(bytes, 1, bytes.length, hashes);
      assertThat(Arrays.copyOf(hashes, count))
          .containsExactlyInAnyOrder(
              IntStream.range(0, length - 3)
                  .filter(at -> !text.substring(at, at + 4).contains(" "))
                  .map(at -> Grams.hash(Bytes.getInt(lower, at)))
                  .toArray());
    }
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
