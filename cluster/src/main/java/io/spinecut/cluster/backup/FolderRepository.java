package io.spinecut.cluster.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.storage.Copies;
import io.spinecut.cluster.storage.FileName;
import io.spinecut.cluster.storage.Peers;
import io.spinecut.cluster.storage.proto.Source;
import io.spinecut.cluster.storage.proto.Target;
import io.spinecut.tree.error.SpinecutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A folder on the client's machine. No node knows where it is: the client takes the steps that the
 * replies to its requests ask for.
 */
record FolderRepository(Job job, Peers peers, ByteBudget budget) implements Repository {
  private static final Pattern LISTED = Pattern.compile("(?m)^([\\w.-]+) ([0-9]{1,18})$");

  /** Their lines, in base64, fit one request. */
  private static final int NAMES_AT_ONCE = 20_000;

  @Override
  public String show(String path) {
    return path;
  }

  /** A client may answer with all names at once. */
  @Override
  public void list(String folder, String start, ObjLongConsumer<String> visitor) {
    String last = "";
    for (boolean more = true; more; ) {
      String after = last;
      ByteString lines =
          job.ask(List.of(new FolderStep.ListFiles(folder, start, after, NAMES_AT_ONCE)))
              .getFirst()
              .orElse(ByteString.EMPTY);
      int count = 0;
      for (Matcher line = LISTED.matcher(lines.toStringUtf8()); line.find(); count++) {
        String name = line.group(1);
        if (name.compareTo(after) > 0) {
          visitor.accept(name, Long.parseLong(line.group(2)));
          last = name.compareTo(last) > 0 ? name : last;
        }
      }
      more = count == NAMES_AT_ONCE && !last.equals(after);
    }
  }

  @Override
  public Optional<byte[]> read(String path, long offset, int length) {
    if (length > Runtime.getRuntime().maxMemory() / 4) {
      throw SpinecutException.invalid(
          "TOO_LARGE", path + " is damaged, or needs a coordinator with a larger heap.");
    }
    List<FolderStep> steps = new ArrayList<>();
    for (long done = 0; done < length; done += Job.BLOCK_BYTES) {
      int block = (int) Math.min(Job.BLOCK_BYTES, length - done);
      steps.add(new FolderStep.Read(path, offset + done, block));
    }
    List<ByteString> blocks = job.ask(steps).stream().flatMap(Optional::stream).toList();
    return blocks.size() < steps.size()
        ? Optional.empty()
        : Optional.of(ByteString.copyFrom(blocks).toByteArray());
  }

  @Override
  public void write(String path, Spool content) {
    write(
        path,
        content.size(),
        offset -> UnsafeByteOperations.unsafeWrap(content.block(offset, Job.BLOCK_BYTES)));
  }

  private void write(String path, byte[] content) {
    ByteString all = UnsafeByteOperations.unsafeWrap(content);
    write(
        path,
        content.length,
        offset ->
            all.substring((int) offset, (int) Math.min(all.size(), offset + Job.BLOCK_BYTES)));
  }

  private void write(String path, long length, LongFunction<ByteString> blocks) {
    String temporary = path + "." + Long.toHexString(ThreadLocalRandom.current().nextLong());
    for (long offset = 0; offset < length; offset += Job.BLOCK_BYTES) {
      boolean isLast = offset + Job.BLOCK_BYTES >= length;
      var step = new FolderStep.Write(path, temporary, offset, blocks.apply(offset), isLast);
      if (job.ask(List.of(step)).getFirst().isEmpty()) {
        throw SpinecutException.unavailable(
            "BACKUP_OVERTAKEN", temporary + " was removed while it was written");
      }
    }
  }

  @Override
  public void delete(String path) {
    var _ = job.ask(List.of(new FolderStep.Delete(path)));
  }

  @Override
  public void save(String path, FileName file, List<Source> sources) {
    budget.spend(file.length(), () -> write(path, new Copies(peers.network()).read(file, sources)));
  }

  @Override
  public void load(String path, FileName file, Member worker, Target target) {
    budget.spend(file.length(), () -> peers.storage(worker).write(target, file, read(path, file)));
  }

  @Override
  public void check(String path, FileName file) {
    budget.spend(file.length(), () -> read(path, file));
  }
}
