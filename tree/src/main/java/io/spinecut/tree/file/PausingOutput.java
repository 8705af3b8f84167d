package io.spinecut.tree.file;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Lets a long computation wait for more urgent ones, each time that it writes. */
public final class PausingOutput extends FilterOutputStream {
  private final Runnable pause;

  public PausingOutput(OutputStream out, Runnable pause) {
    super(out);
    this.pause = pause;
  }

  /** Waits as a write would. */
  void giveWay() {
    pause.run();
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    pause.run();
    out.write(bytes, offset, length);
  }
}
