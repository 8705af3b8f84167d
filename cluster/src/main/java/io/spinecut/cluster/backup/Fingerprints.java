package io.spinecut.cluster.backup;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A set of very many names, in 64 bits each. It takes an absent name for a present one with a
 * chance of its size in 2^64, and each set errs on other names.
 */
final class Fingerprints {
  private static final long FREE = 0;

  private final HashFunction hash = Hashing.murmur3_128(ThreadLocalRandom.current().nextInt());
  private long[] slots = new long[16];
  private int size;

  /** Returns whether it is new. */
  synchronized boolean add(String name) {
    long print = print(name);
    int slot = slotOf(print);
    if (slots[slot] != FREE) {
      return false;
    }
    slots[slot] = print;
    if (++size > slots.length / 4 * 3) {
      long[] former = slots;
      slots = new long[2 * former.length];
      Arrays.stream(former).filter(it -> it != FREE).forEach(it -> slots[slotOf(it)] = it);
    }
    return true;
  }

  synchronized boolean contains(String name) {
    return slots[slotOf(print(name))] != FREE;
  }

  private long print(String name) {
    long print = hash.hashUnencodedChars(name).asLong();
    return print == FREE ? 1 : print;
  }

  private int slotOf(long print) {
    int slot = (int) print & (slots.length - 1);
    while (slots[slot] != FREE && slots[slot] != print) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
