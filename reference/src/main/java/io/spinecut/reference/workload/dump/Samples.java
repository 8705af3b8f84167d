package io.spinecut.reference.workload.dump;

import io.spinecut.synthetic.SplitMix;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * A record for each variant of a look-up, drawn evenly from the whole document by the least hash.
 * In a document that is too small for that, the other variants look for a key that isn't there.
 */
final class Samples implements Tally {
  private final long[] hashes = new long[Questions.VARIANTS];
  private final String[] keys = new String[Questions.VARIANTS];
  private final String[] answers = new String[Questions.VARIANTS];

  /** {@code ifAbsent} is the answer for a key that isn't there. */
  Samples(String ifAbsent) {
    Arrays.fill(hashes, Long.MAX_VALUE);
    Arrays.setAll(keys, variant -> Integer.toString(-1 - variant));
    Arrays.fill(answers, ifAbsent);
  }

  /** Offers a record whose key is its id. */
  void offer(long id, Supplier<Object> answer) {
    offer(id, () -> id, answer);
  }

  void offer(long id, Supplier<Object> key, Supplier<Object> answer) {
    long hash = SplitMix.at(0, id) >>> 1;
    int variant = (int) (hash % Questions.VARIANTS);
    if (hash < hashes[variant]) {
      keep(variant, hash, key.get().toString(), answer.get().toString());
    }
  }

  private void keep(int variant, long hash, String key, String answer) {
    hashes[variant] = hash;
    keys[variant] = key;
    answers[variant] = answer;
  }

  String key(int variant) {
    return keys[variant];
  }

  String answer(int variant) {
    return answers[variant];
  }

  @Override
  public void absorb(Tally other) {
    Samples theirs = (Samples) other;
    for (int variant = 0; variant < hashes.length; variant++) {
      if (theirs.hashes[variant] < hashes[variant]) {
        keep(variant, theirs.hashes[variant], theirs.keys[variant], theirs.answers[variant]);
      }
    }
  }
}
