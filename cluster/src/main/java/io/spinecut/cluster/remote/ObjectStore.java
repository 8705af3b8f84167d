package io.spinecut.cluster.remote;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.backup.proto.ObjectList;
import io.spinecut.cluster.ingest.proto.RemoteFile;
import io.spinecut.formats.input.JobMarkers;
import io.spinecut.formats.input.TableLog;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.DefaultRetryStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * S3. The client is given its keys, region and defaults outright, so it never looks for them in the
 * environment, a profile or an instance's metadata.
 */
final class ObjectStore implements Server {
  private static final Pattern WILDCARD = Pattern.compile("\\*\\*+/?|[*?]");

  /** The library signs with the store's time only once it has retried for that reason itself. */
  private static final RetryStrategy CORRECTING_THE_CLOCK =
      DefaultRetryStrategy.standardStrategyBuilder()
          .useClientDefaults(false)
          .circuitBreakerEnabled(false)
          .maxAttempts(2)
          .retryOnException(e -> e instanceof AwsServiceException it && it.isClockSkewException())
          .build();

  /** These ask for another try, whatever their status. */
  private static final Map<String, String> PASSING =
      Map.of(
          "RequestTimeout", "the request timed out",
          "ExpiredToken", "the workers' session token has expired",
          "TokenRefreshRequired", "the workers' session token has expired",
          "RequestTimeTooSkewed", "a worker's clock is too far from the store's",
          "OperationAborted", "another request on the object is under way",
          "ConditionalRequestConflict", "another request on the object is under way",
          "BadDigest", "the body changed on its way",
          "XAmzContentSHA256Mismatch", "the body changed on its way",
          "IncompleteBody", "the body broke off on its way");

  private record Address(String bucket, String key) {
    static Address of(String url) {
      int slash = url.indexOf('/', "s3://".length());
      return new Address(url.substring("s3://".length(), slash), url.substring(slash + 1));
    }
  }

  private final S3Client client;
  private final Duration timeout;

  ObjectStore(RemoteSettings settings, Duration timeout) {
    this.timeout = timeout;
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(settings.get("s3.region").orElse("us-east-1")))
            .credentialsProvider(credentials(settings))
            .defaultsMode(DefaultsMode.STANDARD)
            // Not every store knows the newer checksums, or chunked requests.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            // The JDK drops the body of a reply that comes in place of a 100, and its error's code.
            .serviceConfiguration(
                it -> it.chunkedEncodingEnabled(false).expectContinueEnabled(false))
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(it ->
                it.defaultProfileFile(ProfileFile.aggregator().build())
                    .retryStrategy(CORRECTING_THE_CLOCK))
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(timeout)
                    .socketTimeout(timeout)
                    .proxyConfiguration(it -> it.useEnvironmentVariablesValues(false))
                    .tlsTrustManagersProvider(settings::trust));
    settings
        .get("s3.endpoint")
        .ifPresent(it -> builder.endpointOverride(URI.create(it)).forcePathStyle(true));
    client = builder.build();
  }

  private static AwsCredentialsProvider credentials(RemoteSettings settings) {
    Optional<String> key = settings.get("s3.accessKey");
    if (key.isEmpty()) {
      return AnonymousCredentialsProvider.create();
    }
    String secret = settings.get("s3.secretKey").orElseThrow();
    Optional<String> token = settings.get("s3.sessionToken");
    return StaticCredentialsProvider.create(
        token.isPresent()
            ? AwsSessionCredentials.create(key.get(), secret, token.get())
            : AwsBasicCredentials.create(key.get(), secret));
  }

  @Override
  public List<RemoteFile> list(String source, int most, Patience patience) {
    Address address = Address.of(source.endsWith("/") ? source + "**" : source);
    Matcher wildcard = WILDCARD.matcher(address.key);
    if (!wildcard.find()) {
      return List.of(find(source, patience));
    }
    var request =
        ListObjectsV2Request.builder()
            .bucket(address.bucket)
            .encodingType(EncodingType.URL) // XML can't hold every character of a key.
            .prefix(address.key.substring(0, wildcard.start()));
    // A folder that the source spells out is meant, whatever its name.
    String folder = address.key.substring(0, address.key.lastIndexOf('/', wildcard.start()) + 1);
    String place = "s3://" + address.bucket + "/" + folder;
    Set<TableLog.Table> tables = new HashSet<>();
    String[] glob = WILDCARD.splitWithDelimiters(address.key, 0);
    List<RemoteFile> files = new ArrayList<>();
    for (boolean more = true; more && files.size() <= most; ) {
      var page = patience.persist(source, () -> page(source, request.build()));
      for (S3Object object : page.contents()) {
        String below = object.key().substring(Math.min(folder.length(), object.key().length()));
        TableLog.tableOf(place + below).ifPresent(tables::add);
        boolean isData = !object.key().endsWith("/") && !JobMarkers.isMarker(below);
        if (isData && matches(glob, object.key())) {
          files.add(
              file("s3://" + address.bucket + "/" + object.key(), object.eTag(), object.size()));
        }
      }
      more = Boolean.TRUE.equals(page.isTruncated());
      request.continuationToken(page.nextContinuationToken());
    }
    for (TableLog.Table table : tables) {
      if (table.folder().startsWith(place) && holdsAny(table, files)) {
        throw table.refusal();
      }
    }
    // Not every store lists in this order.
    files.sort(
        Comparator.comparing(
            RemoteFile::getUrlBytes, ByteString.unsignedLexicographicalComparator()));
    return List.copyOf(files);
  }

  /** Refuses a part of a table, such as one partition, whose listing doesn't reach the log. */
  void requireNoLogAround(
      String source, List<RemoteFile> files, Predicate<String> isAllowed, Patience patience) {
    String glob = source.endsWith("/") ? source + "**" : source;
    Matcher wildcard = WILDCARD.matcher(glob);
    if (!wildcard.find()) {
      return;
    }
    String listed = glob.substring(0, wildcard.start());
    for (TableLog.Table table : TableLog.possibleAbove(listed)) {
      String log = table.logFolder();
      if (!log.startsWith(listed)
          && isAllowed.test(log)
          && holdsAny(table, files)
          && hasLog(table, patience)) {
        throw table.refusal();
      }
    }
  }

  private static boolean holdsAny(TableLog.Table table, List<RemoteFile> files) {
    return files.stream().map(RemoteFile::getUrl).anyMatch(table::holds);
  }

  /** The workers' keys may allow less than the settings do. */
  private boolean hasLog(TableLog.Table table, Patience patience) {
    String log = table.logFolder();
    try {
      for (String next = ""; ; ) {
        String token = next;
        ObjectList page = patience.persist(log, () -> listPage(log, token));
        if (page.getLengthsMap().keySet().stream()
            .anyMatch(url -> TableLog.tableOf(url).equals(Optional.of(table)))) {
          return true;
        }
        next = page.getNextPage();
        if (next.isEmpty()) {
          return false;
        }
      }
    } catch (SpinecutException e) {
      if (!e.code().equals("SOURCE_REFUSED")) {
        throw e;
      }
      return false;
    }
  }

  /** One page of {@link BackupStore#list}. */
  ObjectList listPage(String start, String token) throws IOException {
    Address address = Address.of(start);
    var request =
        ListObjectsV2Request.builder()
            .bucket(address.bucket)
            .encodingType(EncodingType.URL)
            .prefix(address.key)
            .continuationToken(token.isEmpty() ? null : token);
    ListObjectsV2Response page = page(start, request.build());
    var list = ObjectList.newBuilder();
    for (S3Object object : page.contents()) {
      if (object.key().indexOf('/', address.key.length()) < 0) {
        list.putLengths("s3://" + address.bucket + "/" + object.key(), object.size());
      }
    }
    return Boolean.TRUE.equals(page.isTruncated())
        ? list.setNextPage(page.nextContinuationToken()).build()
        : list.build();
  }

  /** The library takes a reply that is cut before its body for an empty last page. */
  private ListObjectsV2Response page(String source, ListObjectsV2Request request)
      throws IOException {
    ListObjectsV2Response page = call(source, () -> client.listObjectsV2(request));
    boolean isBlank = page.isTruncated() == null && page.name() == null && !page.hasContents();
    if (isBlank
        || (Boolean.TRUE.equals(page.isTruncated()) && page.nextContinuationToken() == null)) {
      throw new Busy("the store's listing breaks off");
    }
    return page;
  }

  /** Keeps the set of places that the glob's parts so far can end at, so it never backtracks. */
  private static boolean matches(String[] glob, String key) {
    BitSet ends = BitSet.valueOf(new long[] {1});
    for (String part : glob) {
      BitSet next = new BitSet();
      for (int at = ends.nextSetBit(0); at >= 0; at = ends.nextSetBit(at + 1)) {
        int slash = key.indexOf('/', at);
        int nameEnd = slash < 0 ? key.length() : slash;
        if (part.startsWith("**")) {
          for (int end = at; end <= key.length(); end++) {
            next.set(
                end,
                end == at || !part.endsWith("/") || key.charAt(end - 1) == '/' || ends.get(end));
          }
          break;
        } else if (part.equals("*")) {
          next.set(at, nameEnd + 1);
        } else if (part.equals("?") && at < nameEnd) {
          next.set(key.offsetByCodePoints(at, 1));
        } else if (key.startsWith(part, at)) {
          next.set(at + part.length());
        }
      }
      ends = next;
    }
    return ends.get(key.length());
  }

  private static RemoteFile file(String url, @Nullable String tag, long bytes) {
    if (tag == null) {
      throw Reply.unfit(url, "has no ETag to show a change by");
    }
    return RemoteFile.newBuilder().setUrl(url).setTag(unquoted(tag)).setBytes(bytes).build();
  }

  private static String unquoted(String tag) {
    return tag.replace("\"", "");
  }

  @Override
  public Reply open(String url, long offset) throws IOException {
    Address address = Address.of(url);
    String range = offset == 0 ? null : "bytes=" + offset + "-";
    var request =
        GetObjectRequest.builder()
            .bucket(address.bucket)
            .key(address.key)
            .range(range)
            // Some stores would otherwise unpack the object, and give it another length and tag.
            .overrideConfiguration(it -> it.putHeader("Accept-Encoding", "gzip"))
            .build();
    var body = call(url, () -> client.getObject(request));
    var head = body.response().sdkHttpResponse();
    return Reply.of(
        url, head.statusCode(), name -> unquoted(head.firstMatchingHeader(name).orElse("")), body);
  }

  /** The store checks the content against its MD5. */
  PutObjectResponse put(String url, ByteSource content) throws IOException {
    Address address = Address.of(url);
    var request =
        PutObjectRequest.builder()
            .bucket(address.bucket)
            .key(address.key)
            .contentMD5(Md5Utils.md5AsBase64(content.openStream()))
            .build();
    var watch = new WriteTimeout(timeout);
    var body =
        RequestBody.fromContentProvider(
            () -> watch.open(content), content.size(), "application/octet-stream");
    return watch.run(() -> call(url, () -> client.putObject(request, body)));
  }

  DeleteObjectResponse delete(String url) throws IOException {
    Address address = Address.of(url);
    return call(url, () -> client.deleteObject(it -> it.bucket(address.bucket).key(address.key)));
  }

  /** The store's own words are left out, since they may repeat a key or a token. */
  private static <T> T call(String url, Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (AwsServiceException e) {
      String code =
          Optional.ofNullable(e.awsErrorDetails()).map(AwsErrorDetails::errorCode).orElse("");
      if (PASSING.get(code) instanceof String cause) {
        throw new Busy(cause);
      }
      throw e.isThrottlingException()
          ? new Busy("the store asks for fewer requests")
          : Server.failure(url, e.statusCode());
    } catch (SdkException | UncheckedIOException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }
}
