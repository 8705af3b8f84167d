package io.spinecut.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS on loopback, with one bucket. .ci/run installs it, and names it in SEAWEEDFS. */
final class S3Server implements AutoCloseable {
  static final String BUCKET = "dumps";
  static final String ACCESS_KEY = "test-access-key";
  static final String SECRET_KEY = "test-secret-key";

  private static final Duration START = Duration.ofMinutes(3);

  private final Process process;
  private final S3Client client;
  private final int port;

  private S3Server(Path dir) throws IOException {
    Path identities =
        Files.writeString(
            dir.resolve("s3.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin", "Read", "List", "Write"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(ACCESS_KEY, SECRET_KEY));
    port = freePort();
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getenv("SEAWEEDFS"),
                "-logtostderr",
                "server",
                "-dir=" + dir,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0",
                "-s3.config=" + identities,
                "-s3.port=" + port,
                "-s3.port.grpc=" + freePort()));
    for (String part : List.of("master", "volume", "filer")) {
      command.add("-" + part + ".port=" + freePort());
      command.add("-" + part + ".port.grpc=" + freePort());
    }
    process =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("log").toFile())
            .start();
    client =
        S3Client.builder()
            .region(Region.US_EAST_1)
            .defaultsMode(DefaultsMode.STANDARD)
            .endpointOverride(URI.create("http://127.0.0.1:" + port))
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .serviceConfiguration(it -> it.chunkedEncodingEnabled(false))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
            .build();
  }

  static S3Server start(Path parent) throws IOException, InterruptedException {
    long begun = System.nanoTime();
    var server = new S3Server(Files.createTempDirectory(parent, "s3"));
    while (true) {
      try {
        if (server.client.listBuckets().buckets().isEmpty()) {
          server.client.createBucket(it -> it.bucket(BUCKET));
        }
        server.put("ready", new byte[4_096]);
        return server;
      } catch (SdkException e) {
        if (System.nanoTime() - begun > START.toNanos()) {
          server.close();
          throw e;
        }
      }
      Thread.sleep(200);
      if (!server.process.isAlive()) {
        // Another test may have taken one of its ports.
        server = new S3Server(Files.createTempDirectory(parent, "s3"));
      }
    }
  }

  private static int freePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  int port() {
    return port;
  }

  void put(String key, byte[] content) {
    client.putObject(it -> it.bucket(BUCKET).key(key), RequestBody.fromBytes(content));
  }

  byte[] get(String key) {
    return client.getObjectAsBytes(it -> it.bucket(BUCKET).key(key)).asByteArray();
  }

  void delete(String key) {
    client.deleteObject(it -> it.bucket(BUCKET).key(key));
  }

  List<String> keys(String prefix) {
    return client.listObjectsV2Paginator(it -> it.bucket(BUCKET).prefix(prefix)).contents().stream()
        .map(it -> it.key())
        .toList();
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
  }
}
