package io.spinecut.reference.workload;

import io.spinecut.synthetic.Fields;

/** Totals over the finished children of one open item, from which its own values follow. */
final class Children {
  private static final long NO_PATH = Long.MIN_VALUE;

  long count;
  long weights;
  long lastWeight;

  /** A bit for each of the {@link Fields#NAMES} that a child has. */
  long names;

  /** A bit for each sought word that the text of a child, or of an item below one, has. */
  long words;

  long height;
  long diameter;
  long heaviestPath = NO_PATH;
  long cover;
  long coverWithThem;
  long truths;
  long balance;

  /** What an item gives its parent. */
  record Item(
      int name,
      int weight,
      long words,
      long height,
      long diameter,
      long heaviestPath,
      long cover,
      long coverWithIt,
      boolean truth,
      long balance) {}

  /** The item that has these children. */
  Item parent(int name, int weight, long ownWords) {
    boolean truth =
        count == 0 ? weight > 0 : name == 0 ? truths == count : (name == 1) == (truths == 0);
    return new Item(
        name,
        weight,
        words | ownWords,
        height + 1,
        diameter,
        weight + (count == 0 ? 0 : heaviestPath),
        Math.min(cover + 1, coverWithThem),
        cover + 1,
        truth,
        weight + balance);
  }

  void add(Item child) {
    balance += count++ == 0 ? child.balance : -child.balance;
    weights += child.weight;
    lastWeight = child.weight;
    names |= 1L << child.name;
    words |= child.words;
    diameter = Math.max(Math.max(diameter, child.diameter), height + child.height);
    height = Math.max(height, child.height);
    heaviestPath = Math.max(heaviestPath, child.heaviestPath);
    cover += child.cover;
    coverWithThem += child.coverWithIt;
    truths += child.truth ? 1 : 0;
  }

  void pushTo(SpillingStack stack) {
    long[] totals = {
      balance,
      truths,
      coverWithThem,
      cover,
      heaviestPath,
      diameter,
      height,
      words,
      names,
      lastWeight,
      weights,
      count
    };
    for (long total : totals) {
      stack.push(total);
    }
  }

  static Children popFrom(SpillingStack stack) {
    Children children = new Children();
    children.count = stack.pop();
    children.weights = stack.pop();
    children.lastWeight = stack.pop();
    children.names = stack.pop();
    children.words = stack.pop();
    children.height = stack.pop();
    children.diameter = stack.pop();
    children.heaviestPath = stack.pop();
    children.cover = stack.pop();
    children.coverWithThem = stack.pop();
    children.truths = stack.pop();
    children.balance = stack.pop();
    return children;
  }
}
