package io.spinecut.tree.spine;

import io.spinecut.tree.bits.ByteReader;
import io.spinecut.tree.file.StoredFormat;
import org.jspecify.annotations.Nullable;

/** What the planner needs to know of a draft: a few hundred bytes at any depth. */
public final class DraftReport {
  final RunCost closeCost;
  final boolean hasMiddle;
  final RunCost openCost;
  final @Nullable Requirement requirement;

  public DraftReport(
      RunCost closeCost, boolean hasMiddle, RunCost openCost, @Nullable Requirement requirement) {
    this.closeCost = closeCost;
    this.hasMiddle = hasMiddle;
    this.openCost = openCost;
    this.requirement = requirement;
  }

  /** How many nodes the slice closes that earlier slices opened. */
  public int closes() {
    return closeCost.levelCount();
  }

  /** How many nodes the slice leaves open. */
  public int opens() {
    return openCost.levelCount();
  }

  public byte[] toBytes() {
    return StoredFormat.DRAFT_REPORT.write(out -> {
      closeCost.write(out);
      out.writeBoolean(hasMiddle);
      openCost.write(out);
      out.writeBoolean(requirement != null);
      if (requirement != null) {
        requirement.write(out);
      }
    });
  }

  public static DraftReport fromBytes(byte[] bytes) {
    ByteReader in = StoredFormat.DRAFT_REPORT.read(bytes);
    return new DraftReport(
        RunCost.read(in),
        in.readBoolean(),
        RunCost.read(in),
        in.readBoolean() ? Requirement.read(in) : null);
  }
}
