package io.spinecut.cluster.storage;

import io.spinecut.cluster.storage.proto.Holding;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.error.SpinecutException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes and names {@link Holding}s. */
public final class Holdings {
  private static final int DRAFTS = -1;

  /** Long enough that no random ID ends so. */
  private static final String SCRATCH = "5c5c5c5c5c5c5c5c";

  private static final Pattern FOLDER =
      Pattern.compile("([0-9a-f]{1,64})-(?:drafts|([0-9]{1,9})-([0-9]{1,18}))");

  private Holdings() {}

  public static Holding of(String upload, int group, long since) {
    return Holding.newBuilder().setUpload(upload).setGroup(group).setSince(since).build();
  }

  /** Where any worker keeps an upload's drafts and checkpoints. */
  public static Holding drafts(String upload) {
    return of(upload, DRAFTS, 0);
  }

  public static boolean isDrafts(Holding holding) {
    return holding.getGroup() == DRAFTS;
  }

  /** Makes an upload's ID of up to 48 digits say that its files are not worth repairing. */
  public static String scratch(String upload) {
    return upload + SCRATCH;
  }

  static boolean isScratch(String upload) {
    return upload.endsWith(SCRATCH);
  }

  public static Target target(long disk, Holding holding) {
    return Target.newBuilder().setDisk(disk).setHolding(holding).build();
  }

  public static Source source(String address, Holding holding) {
    return Source.newBuilder().setAddress(address).setHolding(holding).build();
  }

  /** Refuses a holding whose name would not be a plain folder name. */
  static String folderName(Holding holding) {
    String suffix = isDrafts(holding) ? "drafts" : holding.getGroup() + "-" + holding.getSince();
    String name = holding.getUpload() + "-" + suffix;
    if (!FOLDER.matcher(name).matches()) {
      throw SpinecutException.invalid("BAD_HOLDING", "not an upload's ID and group");
    }
    return name;
  }

  static Optional<Holding> parse(String folderName) {
    Matcher parts = FOLDER.matcher(folderName);
    if (!parts.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        parts.group(2) == null
            ? drafts(parts.group(1))
            : of(parts.group(1), Integer.parseInt(parts.group(2)), Long.parseLong(parts.group(3))));
  }
}
