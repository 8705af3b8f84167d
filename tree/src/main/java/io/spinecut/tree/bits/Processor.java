package io.spinecut.tree.bits;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import jdk.incubator.vector.ShortVector;

/**
 * What the processor has that the Vector API would otherwise emulate, a hundred times more slowly.
 */
public final class Processor {
  /**
   * Compressing or expanding 32 shorts, or 64 bytes, takes AVX-512 VBMI2, which the first AVX-512
   * processors lack.
   */
  public static final boolean COMPRESSES_SHORTS =
      ShortVector.SPECIES_PREFERRED.length() == 32 && hasFlag("avx512_vbmi2");

  private Processor() {}

  private static boolean hasFlag(String flag) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      return lines
          .filter(line -> line.startsWith("flags"))
          .limit(1)
          .anyMatch(line -> line.contains(flag));
    } catch (IOException _) {
      return false;
    }
  }
}
