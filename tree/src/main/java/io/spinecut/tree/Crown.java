package io.spinecut.tree;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The ancestors of each piece, by their labels. On records they are a few nodes at the top of the
 * document, the same for nearly all pieces, so a path such as {@code /json/_} is decided without a
 * pass.
 */
public final class Crown {
  /** The most lineages that are listed, since a query's workers get them all. */
  private static final int MAX_LINEAGES = 128;

  private final List<Lineage> lineages;
  private final int[] ofPiece;

  private Crown(List<Lineage> lineages, int[] ofPiece) {
    this.lineages = List.copyOf(lineages);
    this.ofPiece = ofPiece;
  }

  public static Crown unknown(int pieces) {
    return new Crown(List.of(Lineage.UNKNOWN), new int[pieces]);
  }

  /** The function gives the nodes above each piece's hole. */
  public static Crown of(Skeleton skeleton, IntFunction<Lineage> spines) {
    List<Lineage> lineages = new ArrayList<>();
    Map<Lineage, Integer> numbers = new HashMap<>();
    int[] ofPiece = new int[skeleton.size()];
    for (int piece = 0; piece < ofPiece.length; piece++) {
      int parent = skeleton.parent(piece);
      Lineage above =
          parent < 0 ? Lineage.NONE : lineages.get(ofPiece[parent]).then(spines.apply(parent));
      if (!numbers.containsKey(above) && lineages.size() >= MAX_LINEAGES) {
        above = Lineage.UNKNOWN;
      }
      if (numbers.putIfAbsent(above, lineages.size()) == null) {
        lineages.add(above);
      }
      ofPiece[piece] = numbers.getOrDefault(above, -1);
    }
    return new Crown(lineages, ofPiece);
  }

  /** Of documents whose pieces are numbered one after another. */
  static Crown sideBySide(List<Crown> crowns) {
    Map<Lineage, Integer> numbers = new LinkedHashMap<>();
    IntStream.Builder ofPiece = IntStream.builder();
    for (Crown crown : crowns) {
      int[] renumbered = new int[crown.lineages.size()];
      for (int at = 0; at < renumbered.length; at++) {
        Lineage own = crown.lineages.get(at);
        boolean fits = numbers.containsKey(own) || numbers.size() < MAX_LINEAGES;
        renumbered[at] = numbers.computeIfAbsent(fits ? own : Lineage.UNKNOWN, _ -> numbers.size());
      }
      IntStream.of(crown.ofPiece).forEach(own -> ofPiece.add(renumbered[own]));
    }
    return new Crown(List.copyOf(numbers.keySet()), ofPiece.build().toArray());
  }

  /** The distinct lists of ancestors, each from the document node down. */
  public List<Lineage> lineages() {
    return lineages;
  }

  /** Which of those a piece has. */
  public int lineageOf(int piece) {
    return ofPiece[piece];
  }

  /** The ancestors that a piece has and an enclosing one hasn't. */
  public Lineage between(int outer, int inner) {
    List<Label> above = lineages.get(ofPiece[outer]).labels();
    List<Label> all = lineages.get(ofPiece[inner]).labels();
    return above == null || all == null
        ? Lineage.UNKNOWN
        : Lineage.of(all.subList(above.size(), all.size()));
  }

  public boolean isComplete() {
    return !lineages.contains(Lineage.UNKNOWN);
  }

  public void write(ByteWriter out) {
    out.writeVarint(lineages.size());
    lineages.forEach(lineage -> lineage.write(out));
    for (int lineage : ofPiece) {
      out.writeVarint(lineage);
    }
  }

  public static Crown read(ByteReader in, int pieces) {
    List<Lineage> lineages = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      lineages.add(Lineage.read(in));
    }
    int[] ofPiece = new int[pieces];
    for (int piece = 0; piece < pieces; piece++) {
      ofPiece[piece] = in.readCount();
    }
    return new Crown(lineages, ofPiece);
  }
}
