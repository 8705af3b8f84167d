package io.spinecut.cluster.storage.simulation;

import io.spinecut.cluster.catalog.proto.Version;
import io.spinecut.cluster.ingest.UploadStatus;
import io.spinecut.cluster.ingest.Uploads;
import io.spinecut.tree.error.SpinecutException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Uploads one sample under one key, through any coordinator, until it is acknowledged or refused.
 * It gives up on slow requests without ending them, so its old requests run beside its new ones.
 */
final class Client {
  private static final String USER = "ada";

  private interface Call<T> {
    T to(Uploads uploads) throws IOException;
  }

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final Scheduler.Program process;
  final Sample sample;
  final Uploads.Request request;
  @Nullable Version acknowledged;
  @Nullable SpinecutException refusal;

  Client(
      SimulatedCluster cluster,
      Sample sample,
      String document,
      String key,
      Optional<String> under) {
    this.cluster = cluster;
    this.random = cluster.scheduler.random;
    this.process = cluster.scheduler.newProgram();
    this.sample = sample;
    this.request =
        new Uploads.Request(
            USER,
            document,
            key,
            OptionalLong.empty(),
            sample.format(),
            sample.source().length,
            under);
  }

  Scheduler.Job<Boolean> start(Duration delay) {
    boolean inRanges = random.nextBoolean();
    return process.fork(() -> {
      process.sleep(delay);
      while (acknowledged == null && refusal == null) {
        try {
          acknowledged =
              inRanges ? sendRanges() : call(u -> u.put(request, null, body(0, Long.MAX_VALUE)));
        } catch (SpinecutException e) {
          boolean appendIsGone = request.under().isPresent() && removedVersion(e) > 0;
          refusal = e.kind() == SpinecutException.Kind.INVALID || appendIsGone ? e : null;
          cluster.count("upload failed with " + e.code());
          process.sleep(Duration.ofMillis(30));
        }
      }
      return true;
    });
  }

  /** The version that its key made, if the error says that a user has removed it; or else 0. */
  static long removedVersion(SpinecutException error) {
    Matcher said =
        Pattern.compile("This ID made version ([0-9]+) of .*, which has been removed")
            .matcher(String.valueOf(error.getMessage()));
    return said.lookingAt() ? Long.parseLong(said.group(1)) : 0;
  }

  private Version sendRanges() {
    UploadStatus status = call(uploads -> uploads.begin(request, 0));
    String id = status.upload();
    if (!status.saved().isEmpty()) {
      cluster.count("resumed");
    } else if (!status.complete()) {
      status = send(id, 0, OptionalLong.of(1 + random.nextInt(10_000)));
      // Other uploaders start at arbitrary bytes, beside this one.
      for (int others = random.nextInt(3); others > 0; others--) {
        long offset = 1L + random.nextInt(sample.source().length - 1);
        cluster.count("guessed");
        process.fork(() -> send(id, offset, OptionalLong.empty()));
      }
    }
    while (!status.complete()) {
      List<UploadStatus.Range> saved = status.saved();
      long from = !saved.isEmpty() && saved.getFirst().start() == 0 ? saved.getFirst().end() : 0;
      OptionalLong next =
          saved.stream().mapToLong(UploadStatus.Range::start).filter(at -> at > from).findFirst();
      status = send(id, from, next);
    }
    return call(uploads -> uploads.commit(USER, id, sample.checksum()));
  }

  private UploadStatus send(String id, long offset, OptionalLong stop) {
    long end = stop.isPresent() ? stop.getAsLong() + (40 << 10) : Long.MAX_VALUE;
    OptionalLong stopping = end < sample.source().length ? stop : OptionalLong.empty();
    return call(uploads -> uploads.send(USER, id, offset, stopping, null, body(offset, end)));
  }

  private InputStream body(long start, long end) {
    int length = (int) (Math.min(end, sample.source().length) - start);
    if (random.nextDouble() >= 5 * cluster.unreliability) {
      return new ByteArrayInputStream(sample.source(), (int) start, length);
    }
    return new SequenceInputStream(
        new ByteArrayInputStream(sample.source(), (int) start, random.nextInt(length + 1)),
        new InputStream() {
          @Override
          public int read() throws IOException {
            cluster.count("broken body");
            throw new IOException("connection reset");
          }

          @Override
          public int read(byte[] into, int offset, int wanted) throws IOException {
            return read();
          }
        });
  }

  private <T> T call(Call<T> call) {
    var coordinator = cluster.coordinators.get(random.nextInt(cluster.coordinators.size()));
    Uploads uploads = coordinator.uploads();
    boolean impatient = cluster.unreliability > 0 && random.nextInt(6) == 0;
    return coordinator
        .process
        .fork(() -> {
          try {
            return call.to(uploads);
          } catch (IOException e) {
            throw SpinecutException.unavailable("CONNECTION_BROKEN", e.toString());
          }
        })
        .join(Duration.ofMillis(impatient ? random.nextInt(100) : 10_000));
  }
}
