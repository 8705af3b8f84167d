package io.spinecut.bench.keys;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** A long text whose blocks are written side by side, a few ahead of its reader. */
public final class Concatenation {
  private Concatenation() {}

  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing else lazily.
  public static InputStream of(int blocks, IntFunction<byte[]> block) {
    int ahead = Math.min(8, Runtime.getRuntime().availableProcessors());
    Iterator<InputStream> parts =
        IntStream.range(0, blocks)
            .boxed()
            .gather(Gatherers.mapConcurrent(ahead, block::apply))
            .<InputStream>map(ByteArrayInputStream::new)
            .iterator();
    return new SequenceInputStream(
        new Enumeration<>() {
          @Override
          public boolean hasMoreElements() {
            return parts.hasNext();
          }

          @Override
          public InputStream nextElement() {
            return parts.next();
          }
        });
  }
}
