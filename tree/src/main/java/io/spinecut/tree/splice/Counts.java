package io.spinecut.tree.splice;

import io.spinecut.tree.NodeKind;
import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.bits.ByteWriter;
import io.spinecut.tree.census.Census;
import io.spinecut.tree.census.DepthProfile;
import java.util.stream.Stream;

/** Some nodes of a version, by the names that its census lists and by depth. */
record Counts(Census names, DepthProfile depths) {
  /** None yet. */
  static Counts under(Census listing) {
    return new Counts(listing.withoutNodes(), new DepthProfile());
  }

  void add(Counts other) {
    names.merge(other.names);
    depths.merge(other.depths);
  }

  long nodes() {
    return Stream.of(NodeKind.values()).filter(NodeKind::isNode).mapToLong(names::count).sum();
  }

  void write(ByteWriter out) {
    names.write(out);
    depths.write(out);
  }

  static Counts read(ByteReader in) {
    return new Counts(Census.read(in), DepthProfile.read(in));
  }
}
