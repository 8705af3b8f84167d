package io.spinecut.cluster.upgrade;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The engine of one release, as a worker of a neighbouring release calls it. Both see the worker's
 * copy of this interface and of {@code SpinecutException}, and no other class of Spinecut. So a
 * release may add default methods here, and change nothing that the one before has.
 *
 * <p>{@link #IMPLEMENTATION} has a public constructor that takes a {@code Map<String, String>} of
 * the settings named here, and a {@code LongSupplier} of the disk's free bytes.
 */
public interface TaskEngine extends AutoCloseable {
  String IMPLEMENTATION = "io.spinecut.cluster.node.GuestEngine";

  String WORKER = "worker";
  String DISK = "disk";
  String THREADS = "threads";
  String SECRETS = "secrets";
  String SPILL_FOLDER = "spillFolder";

  /** With which a new process runs this engine. */
  String CLASS_PATH = "classPath";

  /**
   * Runs a task on a chunk's file.
   *
   * @param mapping the same object for as long as the file stays at this place in memory
   * @param isPractice whether its query has ended, so that it must keep no groups and store no rows
   */
  byte[] run(
      byte[] shared,
      int number,
      Object mapping,
      MemorySegment file,
      byte[] input,
      boolean isPractice,
      BooleanSupplier cancelled);

  /** Runs a task that may have ended other workers, in a process of its own. */
  byte[] runApart(byte[] shared, MemorySegment file, byte[] input);

  /** Runs the task of one partition of an exchange. */
  byte[] reduce(byte[] shared, int partition, byte[] input, BooleanSupplier cancelled);

  /** One output that stands for these. */
  byte[] merge(byte[] shared, List<byte[]> outputs);

  /** The groups that this engine on another worker asks for. */
  byte[] serve(byte[] request);

  void keep(long exchange);

  void drop(long exchange);

  /** Empties its caches. */
  void forget();

  @Override
  void close();
}
