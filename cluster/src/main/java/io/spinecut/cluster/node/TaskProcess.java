package io.spinecut.cluster.node;

import io.spinecut.cluster.rpc.RpcErrors;
import io.spinecut.cluster.scheduler.Failures;
import io.spinecut.cluster.scheduler.proto.Failure;
import io.spinecut.query.TaskRunner;
import io.spinecut.query.wire.Wire;
import io.spinecut.tree.error.SpinecutException;
import io.spinecut.tree.format.Chunks;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in a process of their own, for those that were running when other workers died. If one
 * is the cause, only that process ends. It starts with the first such task and leaves when idle.
 */
final class TaskProcess implements AutoCloseable {
  /** A crashing JVM writes to the same stream, so a reply starts with one of these. */
  private static final int OUTPUT = 0x5C0;

  private static final int FAILURE = 0x5C1;
  private static final int IDLE_SECONDS = 10;

  private final List<String> command;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile @Nullable Process process;
  private long tasks;

  TaskProcess() {
    this(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "-Xlog:disable",
            "-XX:+UseSerialGC",
            "-Xmx" + (Runtime.getRuntime().maxMemory() >> 20) + "m",
            "-cp",
            System.getProperty("java.class.path"),
            TaskProcess.class.getName()));
  }

  TaskProcess(List<String> command) {
    this.command = command;
  }

  /** As {@link TaskRunner#run}, given the bytes of the chunk's file. */
  byte[] run(byte[] shared, MemorySegment chunk, byte[] input) {
    lock.lock();
    try {
      Process child = started();
      var out = new DataOutputStream(child.getOutputStream());
      Wire.writeBytes(out, shared);
      Wire.writeBytes(out, input);
      out.writeLong(chunk.byteSize());
      Channels.newChannel(out).write(chunk.asByteBuffer());
      out.flush();
      return reply(new DataInputStream(child.getInputStream()));
    } catch (IOException e) {
      close();
      throw new SpinecutException(
          SpinecutException.Kind.INTERNAL,
          Failures.ENDS_ITS_PROCESS,
          "a task of this query ends the process that runs it; the workers' logs may say why",
          e);
    } finally {
      long last = ++tasks;
      CompletableFuture.delayedExecutor(IDLE_SECONDS, TimeUnit.SECONDS, Runnable::run)
          .execute(() -> closeIfIdleSince(last));
      lock.unlock();
    }
  }

  private Process started() {
    Process child = process;
    if (child == null) {
      try {
        child = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      process = child;
    }
    return child;
  }

  private byte[] reply(DataInputStream in) throws IOException {
    int kind = in.readInt();
    if (kind != OUTPUT && kind != FAILURE) {
      throw new EOFException();
    }
    byte[] bytes;
    try {
      bytes = Wire.readBytes(in);
    } catch (SpinecutException unread) {
      close();
      throw unread;
    }
    if (kind == FAILURE) {
      throw Failures.decode(Failure.parseFrom(bytes));
    }
    return bytes;
  }

  private void closeIfIdleSince(long task) {
    if (lock.tryLock()) {
      try {
        if (tasks == task) {
          close();
        }
      } finally {
        lock.unlock();
      }
    }
  }

  @Override
  public void close() {
    Process child = process;
    process = null;
    if (child != null) {
      child.destroyForcibly();
    }
  }

  /** The other process. It ends with its input. */
  public static void main(String[] arguments) throws IOException {
    var in = new DataInputStream(new BufferedInputStream(System.in));
    var out = new DataOutputStream(new BufferedOutputStream(System.out));
    TaskRunner runner = new TaskRunner();
    while (true) {
      try (Arena arena = Arena.ofShared()) {
        byte[] shared = Wire.readBytes(in);
        byte[] input = Wire.readBytes(in);
        MemorySegment chunk = arena.allocate(in.readLong(), Long.BYTES);
        for (ByteBuffer rest = chunk.asByteBuffer(); rest.hasRemaining(); ) {
          if (Channels.newChannel(in).read(rest) < 0) {
            return;
          }
        }
        answer(() -> runner.run(shared, Chunks.open(chunk), input, () -> false), out);
      } catch (EOFException workerIsGone) {
        return;
      }
    }
  }

  private static void answer(Supplier<byte[]> task, DataOutputStream out) throws IOException {
    int kind = OUTPUT;
    byte[] bytes;
    try {
      bytes = task.get();
    } catch (RuntimeException e) {
      kind = FAILURE;
      bytes = Failures.encode(RpcErrors.fromStatus(e)).toByteArray();
    }
    out.writeInt(kind);
    Wire.writeBytes(out, bytes);
    out.flush();
  }
}
