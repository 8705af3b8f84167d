package io.spinecut.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spinecut.cluster.rpc.Channels;
import io.spinecut.cluster.security.ClusterSecrets;
import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.io.StringReader;
import java.io.Writer;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One node's settings, from one properties file. docs/reference/configuration.md describes each
 * key.
 */
public final class NodeConfig {
  /** What a node does. A catalog node is a coordinator too, unless {@code api = off}. */
  public enum Role {
    CATALOG,
    COORDINATOR,
    WORKER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One entry of {@code catalog}: {@code id@host:port}. */
  public record Voter(String id, String host, int port) {
    private static final Pattern FORM =
        Pattern.compile("([\\w.-]+)@(?:\\[([\\w:.]+)]|([\\w.-]+)):(\\d{1,5})");

    public static Voter parse(String text) {
      Matcher parts = FORM.matcher(text.strip());
      if (!parts.matches()) {
        throw bad("a catalog node is written id@host:port, not '" + text + "'");
      }
      int port = Integer.parseInt(parts.group(4));
      if (port < 1 || port > 65_535) {
        throw bad("a catalog node's port is a number from 1 to 65535, not " + port);
      }
      return new Voter(
          parts.group(1), parts.group(2) != null ? parts.group(2) : parts.group(3), port);
    }

    public String address() {
      return Channels.address(host, port);
    }

    @Override
    public String toString() {
      return id + "@" + address();
    }
  }

  private static final List<String> KEYS =
      List.of(
          "role",
          "id",
          "dir",
          "secrets",
          "catalog",
          "host",
          "port",
          "machine",
          "rack",
          "api",
          "api.host",
          "api.port",
          "api.url",
          "api.tls",
          "api.certificate",
          "api.key",
          "queries.running",
          "queries.waiting",
          "worker.threads",
          "warmup");
  private static final Pattern ORIGIN = Pattern.compile("https?://[A-Za-z0-9.-]+(:[0-9]{1,5})?");
  private static final Pattern ID = Pattern.compile("[A-Za-z0-9][\\w.-]{0,63}");

  private final Map<String, String> values = new TreeMap<>();
  private final Path base;

  private NodeConfig(Map<String, String> values, Path base) {
    values.forEach((key, value) -> this.values.put(key, value.strip()));
    this.base = base;
    for (String key : values.keySet()) {
      if (!KEYS.contains(key)) {
        throw bad("unknown key '" + key + "'; the keys are " + String.join(", ", KEYS));
      }
    }
    if (!ID.matcher(id()).matches()) {
      throw bad("'id' has up to 64 letters, digits, dots, dashes and underscores");
    }
    if (role() == Role.CATALOG && self().isEmpty()) {
      throw bad("'catalog' must list this catalog node, " + id());
    }
    // Reading each setting checks it, so that a mistake stops the node before it has begun.
    var _ =
        List.of(
            dir(),
            secrets(),
            port(),
            apiPort(),
            runningQueries(),
            waitingQueries(),
            workerThreads(),
            warmup(),
            machine(),
            flag("api.tls", true),
            flag("api", true));
    // RocksDB gets its path in JNI's modified UTF-8, which spells these unlike the file system.
    if (role() == Role.CATALOG
        && dir().toString().codePoints().anyMatch(Character::isSupplementaryCodePoint)) {
      throw bad(
          "a catalog node's 'dir' can't have an emoji or another character past U+FFFF: rename "
              + dir());
    }
    if (catalog().stream().map(Voter::id).distinct().count() != catalog().size()) {
      throw bad("'catalog' lists a node twice");
    }
    catalog().forEach(voter -> requireCallable("catalog", voter.host()));
    requireCallable("host", host());
    if (resolve(host()).isAnyLocalAddress()) {
      throw bad("'host' is the address by which other nodes reach this one, so not " + host());
    }
    if (servesApi() && !apiTls() && !resolve(apiHost()).isLoopbackAddress()) {
      throw bad("refusing to serve the API on " + apiHost() + " without TLS; remove 'api.tls'");
    }
    if (values.containsKey("api.url") && !ORIGIN.matcher(values.get("api.url")).matches()) {
      throw bad("'api.url' is written like https://query1.example.com:7400, with no path");
    }
  }

  /** Relative paths in the file are taken from the file's folder. */
  public static NodeConfig load(Path file) {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
    } catch (CharacterCodingException e) {
      throw bad(file + " is not UTF-8");
    } catch (IOException | IllegalArgumentException e) {
      throw bad("cannot read " + file + ": " + e);
    }
    Map<String, String> values = new TreeMap<>();
    properties.stringPropertyNames().forEach(key -> values.put(key, properties.getProperty(key)));
    return new NodeConfig(values, file.toAbsolutePath().resolveSibling(""));
  }

  /** Relative paths are taken from the working directory. */
  public static NodeConfig of(Map<String, String> values) {
    return new NodeConfig(values, Path.of("").toAbsolutePath());
  }

  /** Writes the keys that were given, as they were given. */
  public void save(Path file) throws IOException {
    Properties properties = new Properties();
    properties.putAll(values);
    try (Writer writer = Files.newBufferedWriter(file, UTF_8)) {
      properties.store(writer, "A Spinecut node");
    }
  }

  /** The keys that were given, as they were given. */
  public Map<String, String> values() {
    return Map.copyOf(values);
  }

  public Role role() {
    String name = required("role");
    for (Role role : Role.values()) {
      if (role.toString().equals(name)) {
        return role;
      }
    }
    throw bad("'role' is catalog, coordinator or worker, not '" + name + "'");
  }

  public String id() {
    return required("id");
  }

  /** The node's own folder. */
  public Path dir() {
    return base.resolve(required("dir"));
  }

  /** The folder that {@link ClusterSecrets#create} filled. */
  public Path secrets() {
    return base.resolve(required("secrets"));
  }

  public List<Voter> catalog() {
    List<Voter> voters = new ArrayList<>();
    for (String entry : required("catalog").split(",")) {
      voters.add(Voter.parse(entry));
    }
    return voters;
  }

  public List<String> catalogAddresses() {
    return catalog().stream().map(Voter::address).toList();
  }

  /** This node's entry in {@link #catalog}, if it is a catalog node. */
  public Optional<Voter> self() {
    return catalog().stream()
        .filter(voter -> role() == Role.CATALOG && voter.id().equals(id()))
        .findFirst();
  }

  /** Where the node listens for other nodes. A catalog node takes it from {@code catalog}. */
  public String host() {
    return self().map(Voter::host).orElse(values.getOrDefault("host", "127.0.0.1"));
  }

  /** 0, the default for a worker or coordinator, takes any free port. */
  public int port() {
    return self().map(Voter::port).orElse(number("port", 0, 0, 65_535));
  }

  /** Nodes with the same machine never hold two copies of a chunk. */
  public String machine() {
    return values.containsKey("machine") ? required("machine") : HostIdentity.read();
  }

  public String rack() {
    return values.getOrDefault("rack", "");
  }

  public boolean servesApi() {
    return role() == Role.COORDINATOR || role() == Role.CATALOG && flag("api", true);
  }

  public String apiHost() {
    return values.getOrDefault("api.host", host());
  }

  /** Where browsers reach the API, which listens on this port. */
  String apiUrl(int port) {
    String given = values.get("api.url");
    if (given == null) {
      String name = resolve(apiHost()).isAnyLocalAddress() ? host() : apiHost();
      return (apiTls() ? "https://" : "http://") + Channels.address(name, port);
    }
    return given;
  }

  public int apiPort() {
    return number("api.port", 7_400, 0, 65_535);
  }

  public boolean apiTls() {
    return flag("api.tls", !resolve(apiHost()).isLoopbackAddress());
  }

  public Path apiCertificate() {
    return secret("api.certificate", ClusterSecrets.API_CERTIFICATE);
  }

  public Path apiKey() {
    return secret("api.key", ClusterSecrets.API_KEY);
  }

  /** How many queries this coordinator runs at once. */
  public int runningQueries() {
    return number("queries.running", 64, 1, 10_000);
  }

  /** How many more may wait for their turn. */
  public int waitingQueries() {
    return number("queries.waiting", 1_024, 0, 100_000);
  }

  public int workerThreads() {
    return number("worker.threads", Runtime.getRuntime().availableProcessors(), 1, 4_096);
  }

  /** Whether the node exercises the engine at start-up, so that no query waits for the JIT. */
  public boolean warmup() {
    return flag("warmup", true);
  }

  private Path secret(String key, String name) {
    String value = values.get(key);
    return value != null ? base.resolve(value) : secrets().resolve(name);
  }

  private String required(String key) {
    String value = values.get(key);
    if (value == null || value.isEmpty()) {
      throw bad("'" + key + "' is missing");
    }
    return value;
  }

  private boolean flag(String key, boolean fallback) {
    return switch (values.get(key)) {
      case null -> fallback;
      case "on" -> true;
      case "off" -> false;
      default -> throw bad("'" + key + "' is on or off");
    };
  }

  private int number(String key, int fallback, int least, int most) {
    String value = values.get(key);
    if (value == null) {
      return fallback;
    }
    int number = value.matches("\\d{1,9}") ? Integer.parseInt(value) : -1;
    if (number < least || number > most) {
      throw bad("'" + key + "' is a number from " + least + " to " + most);
    }
    return number;
  }

  private static void requireCallable(String key, String host) {
    if (!Channels.canCall(host)) {
      throw bad(
          "nodes can't call '%s'; '%s' takes an IP address, or a DNS name without underscores"
              .formatted(host, key));
    }
  }

  private static InetAddress resolve(String host) {
    try {
      return InetAddress.getAllByName(host)[0];
    } catch (UnknownHostException e) {
      throw bad("unknown host '" + host + "'");
    }
  }

  static SpinecutException bad(String message) {
    return SpinecutException.invalid("BAD_CONFIGURATION", "node configuration: " + message);
  }
}
