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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A folder on the client's machine. No node knows where it is: the client takes the steps that the
 * replies to its requests ask for.
 */
record FolderRepository(Job job, Peers peers, ByteBudget budget) implements Repository {
  private static final Pattern LISTED = Pattern.compile("(?m)^([\\w.-]+) ([0-9]{1,18})$");

  @Override
  public String show(String path) {
    return path;
  }

  @Override
  public Map<String, Long> list(String folder, String start) {
    ByteString lines =
        job.ask(List.of(new FolderStep.ListFiles(folder, start)))
            .getFirst()
            .orElse(ByteString.EMPTY);
    Map<String, Long> lengths = new HashMap<>();
    for (Matcher line = LISTED.matcher(lines.toStringUtf8()); line.find(); ) {
      lengths.put(line.group(1), Long.parseLong(line.group(2)));
    }
    return lengths;
  }

  @Override
  public byte[] read(String path, long length) {
    if (length > Runtime.getRuntime().maxMemory() / 4) {
      throw SpinecutException.invalid(
          "TOO_LARGE", path + " is damaged, or needs a coordinator with a larger heap.");
    }
    List<FolderStep> steps = new ArrayList<>();
    for (long offset = 0; offset < length; offset += Job.BLOCK_BYTES) {
      steps.add(
          new FolderStep.Read(path, offset, (int) Math.min(Job.BLOCK_BYTES, length - offset)));
    }
    return ByteString.copyFrom(
            job.ask(steps).stream().map(it -> it.orElseThrow(() -> Damage.missing(path))).toList())
        .toByteArray();
  }

  @Override
  public void write(String path, byte[] content) {
    String temporary = path + "." + Long.toHexString(ThreadLocalRandom.current().nextLong());
    List<FolderStep> steps = new ArrayList<>();
    for (int offset = 0; offset < content.length; offset += Job.BLOCK_BYTES) {
      int length = Math.min(Job.BLOCK_BYTES, content.length - offset);
      ByteString block = UnsafeByteOperations.unsafeWrap(content, offset, length);
      steps.add(
          new FolderStep.Write(path, temporary, offset, block, offset + length == content.length));
    }
    if (job.ask(steps).stream().anyMatch(Optional::isEmpty)) {
      throw SpinecutException.unavailable(
          "BACKUP_OVERTAKEN", temporary + " was removed while it was written");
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

  private byte[] read(String path, FileName file) {
    return Damage.checked(path, file, read(path, file.length()));
  }
}
