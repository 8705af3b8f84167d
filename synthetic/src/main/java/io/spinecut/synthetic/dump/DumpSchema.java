package io.spinecut.synthetic.dump;

import io.spinecut.synthetic.Notation;
import java.util.Locale;

/** The kinds of real dump that the generator imitates. */
public enum DumpSchema {
  THREADS('T'),
  WIKI('W'),
  COMMENTS('C'),
  MAP('M'),
  COMMITS('G'),
  POSTS('P'),
  ENTITIES('E'),
  CLADES('L'),
  EVENTS('V'),
  PLANS('S');

  private final char letter;

  DumpSchema(char letter) {
    this.letter = letter;
  }

  /** What the names of its forms of query start with. */
  public char letter() {
    return letter;
  }

  /** Whether it is kept out of all tuning, to show whether gains carry over to other data. */
  public boolean isHeldOut() {
    return this == EVENTS || this == PLANS;
  }

  public Notation notation() {
    return model().frame.notation();
  }

  /** Whether each record holds the next, so that the depth grows with the size. */
  public boolean isChain() {
    return model().frame.chain();
  }

  Model<?> model() {
    return switch (this) {
      case THREADS -> new Threads();
      case WIKI -> new Wiki();
      case COMMENTS -> new Comments();
      case MAP -> new StreetMap();
      case COMMITS -> new Commits();
      case POSTS -> new Posts();
      case ENTITIES -> new Entities();
      case CLADES -> new Clades();
      case EVENTS -> new Events();
      case PLANS -> new Plans();
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
