package io.spinecut.results.store;

import io.spinecut.tree.memory.Heap;
import java.util.ArrayList;
import java.util.List;

/** Puts blocks on a shelf, many to a file, while the caller makes more. */
final class Packer {
  /** Each file costs two syncs on each of its disks, and is in memory twice while it is sent. */
  static final int FILE_BYTES = 2 << 20;

  private static final int FILES_AT_ONCE = 2;

  private final Shelf shelf;
  private final boolean lasting;
  private final List<Pending<List<Block>>> files = new ArrayList<>();
  private List<Block> waiting = new ArrayList<>();
  private int waitingBytes;
  private long unpackedBytes;

  Packer(Shelf shelf, boolean lasting) {
    this.shelf = shelf;
    this.lasting = lasting;
  }

  /** Takes a block that carries its content. */
  void add(Block block) {
    waiting.add(block);
    waitingBytes += block.length();
    unpackedBytes += block.size();
    if (waitingBytes >= FILE_BYTES && shelf != NoShelf.INSTANCE) {
      send();
    }
  }

  private void send() {
    if (files.size() >= FILES_AT_ONCE) {
      var _ = files.get(files.size() - FILES_AT_ONCE).join();
    }
    List<Block> blocks = waiting;
    int bytes = waitingBytes;
    files.add(new Pending<>(() -> store(blocks, bytes)));
    waiting = new ArrayList<>();
    waitingBytes = 0;
  }

  private List<Block> store(List<Block> blocks, int bytes) {
    byte[] content = Heap.bytes(bytes);
    int[] offsets = new int[blocks.size() + 1];
    for (int at = 0; at < blocks.size(); at++) {
      Block block = blocks.get(at);
      System.arraycopy(block.content(), 0, content, offsets[at], block.length());
      offsets[at + 1] = offsets[at] + block.length();
      blocks.set(at, block.storedIn("", 0));
    }
    String file = shelf.put(content, lasting);
    for (int at = 0; at < blocks.size(); at++) {
      blocks.set(at, blocks.get(at).storedIn(file, offsets[at]));
    }
    return blocks;
  }

  /** Every block in the order given, once it is stored. So few bytes in all stay as they are. */
  List<Block> finish(int carriedBytes) {
    if (files.isEmpty() && unpackedBytes <= carriedBytes || shelf == NoShelf.INSTANCE) {
      return List.copyOf(waiting);
    }
    if (!waiting.isEmpty()) {
      send();
    }
    return files.stream().flatMap(file -> file.join().stream()).toList();
  }
}
