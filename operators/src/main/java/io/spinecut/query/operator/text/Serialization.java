package io.spinecut.query.operator.text;

import io.spinecut.query.column.Texts;
import io.spinecut.query.kernel.Axis;
import io.spinecut.query.kernel.Scratch;
import io.spinecut.query.operator.scalar.Logic;
import io.spinecut.query.operator.scalar.Nodes;
import io.spinecut.query.operator.scalar.Strings;
import io.spinecut.query.operator.scan.Scans;
import io.spinecut.query.physical.Frame;
import io.spinecut.query.physical.Operator;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.LabelTest;
import io.spinecut.tree.Profile;
import io.spinecut.tree.Recording;
import io.spinecut.tree.Slice;
import io.spinecut.tree.UnquotedStrings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;

/**
 * For each wanted row, its subtree as XML or JSON, and "" on other rows. A summary is the start of
 * a {@link Recording} of each side of the hole.
 */
public final class Serialization extends TextScan<byte[], Texts> {
  /** What an element of XML declares. */
  public enum Declaring {
    /** For JSON, and for an element that goes where all is declared. */
    NOTHING("text of a row"),
    /** The outermost has every namespace in scope, and the others their own declarations. */
    ITS_SCOPE("serialize"),
    /** The same with {@code xmlns=""} if it has no default, so that it can go below any element. */
    ITS_SCOPE_AND_A_DEFAULT("text of a row with a default namespace");

    private final String function;

    Declaring(String function) {
      this.function = function;
    }

    /** The name of the function that does so. A query can write only {@code serialize}. */
    public String function() {
      return function;
    }
  }

  private static final byte[] NOTHING = {};

  private final int mostRecorded;
  private final UnquotedStrings unquoted;
  private final Declaring declaring;

  /** Whether subtrees are written whole where they can be. That is quadratic if they nest. */
  private final boolean isDirect;

  /**
   * @param wanted elements, or the document node
   * @param mostBytes a text that is longer than this is right only so far
   */
  public Serialization(
      Operator<long[]> wanted, int mostBytes, UnquotedStrings unquoted, Declaring declaring) {
    this(wanted, mostBytes, unquoted, declaring, false);
  }

  private Serialization(
      Operator<long[]> wanted,
      int mostBytes,
      UnquotedStrings unquoted,
      Declaring declaring,
      boolean isDirect) {
    super(
        "serialization",
        declaring == Declaring.ITS_SCOPE_AND_A_DEFAULT
            ? List.of(mostBytes, unquoted, declaring.function())
            : unquoted.isEmpty() ? mostBytes : List.of(mostBytes, unquoted),
        new Source(
            Nodes.labelled(Subtrees.ROWS),
            declaring == Declaring.NOTHING ? Strings.EMPTY : new NamespaceScan(mostBytes),
            StringValues.Change.NONE,
            wanted,
            Scans.any(Axis.ANCESTOR, wanted),
            /* isWhole= */ false),
        NOTHING);
    this.mostRecorded = Recording.GROWTH * (mostBytes + 1);
    this.unquoted = unquoted;
    this.declaring = declaring;
    this.isDirect = isDirect;
  }

  /**
   * The whole text of the wanted rows, up to {@code mostBytes}.
   *
   * @param wanted none of them is inside another
   * @param test is passed by each of those
   */
  public static Operator<Texts> of(
      Operator<long[]> wanted,
      LabelTest test,
      Profile profile,
      int mostBytes,
      UnquotedStrings unquoted,
      Declaring declaring) {
    if (declaring != Declaring.NOTHING) {
      return new Serialization(wanted, mostBytes, unquoted, declaring);
    }
    if (!profile.mayHaveChildRows(test)) {
      return new LeafSerialization(wanted, Nodes.ownValue(test), unquoted);
    }
    Operator<long[]> parents = Nodes.parents(test);
    return Strings.choose(
        parents,
        new Serialization(Logic.and(wanted, parents), mostBytes, unquoted, declaring, true),
        new LeafSerialization(
            Logic.and(wanted, Logic.not(parents)), Nodes.ownValue(test), unquoted));
  }

  private Subtrees subtrees(Frame frame) {
    return new Subtrees(
        frame.tile(),
        mostRecorded,
        label -> unquoted.read(frame::document, label),
        declaring != Declaring.NOTHING);
  }

  @Override
  byte[] summarizeText(Frame frame, long[] rows) {
    return subtrees(frame).beforeHole();
  }

  @Override
  byte[] summarizeAfterHole(Frame frame, long[] rows) {
    return subtrees(frame).afterHole();
  }

  @Override
  Texts nowhere(Scratch scratch) {
    return Texts.constant(scratch, NOTHING);
  }

  @Override
  Texts onWanted(Frame frame) {
    long[] wanted = frame.get(source.wanted());
    if (frame.scratch().isEmpty(wanted)) {
      return nowhere(frame.scratch());
    }
    Frame rows = frame.owner() instanceof Frame owner ? owner : frame;
    Subtrees subtrees = subtrees(rows);
    long[] ranks = frame.scratch().longs();
    frame.tile().ranks(ranks);
    byte[] inHole = frame.boundary(this).inside().before();
    var player = Recording.Player.create();
    Texts scopes = frame.get(source.values());
    Slice scope = new Slice();
    IntFunction<byte[]> write =
        row -> {
          if (isDirect && subtrees.textBelow(ranks[row], player) instanceof byte[] text) {
            return text;
          }
          scopes.read(row, scope);
          byte[] recording = subtrees.below(ranks[row], inHole, scope);
          return player.play(
              declaring == Declaring.ITS_SCOPE_AND_A_DEFAULT
                  ? Recording.withDefaultNamespace(recording)
                  : recording);
        };
    return Texts.of(frame.scratch(), new KeptTexts(frame.scratch().rows(), wanted, write), false);
  }

  @Override
  boolean readsFoldedText(Frame frame) {
    return true;
  }

  @Override
  byte[] append(byte[] left, byte[] right) {
    return left.length >= mostRecorded
        ? left
        : Recording.start(Concatenation.joined(left, right), mostRecorded);
  }

  @Override
  void writeText(byte[] text, DataOutput out) throws IOException {
    Wire.writeBytes(out, text);
  }

  @Override
  byte[] readText(DataInput in) throws IOException {
    return Wire.readBytes(in);
  }
}
