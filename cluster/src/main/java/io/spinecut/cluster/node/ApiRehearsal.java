package io.spinecut.cluster.node;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.spinecut.cluster.api.ApiServer;
import io.spinecut.cluster.api.Guard;
import io.spinecut.cluster.api.Metrics;
import io.spinecut.cluster.api.QueryRoutes;
import io.spinecut.cluster.api.Routes;
import io.spinecut.cluster.catalog.Catalog;
import io.spinecut.cluster.catalog.CatalogView;
import io.spinecut.cluster.catalog.InProcessCatalog;
import io.spinecut.cluster.catalog.proto.Member;
import io.spinecut.cluster.catalog.proto.Placement;
import io.spinecut.cluster.catalog.proto.Upload;
import io.spinecut.cluster.catalog.state.Conventions;
import io.spinecut.cluster.queries.Evaluator;
import io.spinecut.cluster.queries.ProjectionChooser;
import io.spinecut.cluster.queries.QueryService;
import io.spinecut.cluster.queries.ResultService;
import io.spinecut.cluster.results.StoredResults;
import io.spinecut.cluster.security.AuditLog;
import io.spinecut.cluster.security.Caller;
import io.spinecut.cluster.security.Role;
import io.spinecut.cluster.storage.Concurrency;
import io.spinecut.cluster.storage.Groups;
import io.spinecut.cluster.storage.Manifests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * A coordinator's way from an HTTP request to its reply, for the {@link Warmup}. It has a loopback
 * port, a token and a catalog of its own, so it reaches no real document and leaves no record.
 */
final class ApiRehearsal implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Parts parts = new Parts();
  private final String token = UUID.randomUUID().toString();
  private final ApiServer server;

  /** Its documents are named by their numbers, from 0. */
  ApiRehearsal(int documents, Evaluator evaluator, Path scratch) {
    Catalog catalog = catalogOf(documents);
    parts.add(() -> delete(scratch));
    AuditLog audit = parts.add(new AuditLog(scratch, InstantSource.system()));
    var queries =
        parts.add(new QueryService(catalog, evaluator, parts.add(new Metrics(audit)), 4, 4));
    var view = new CatalogView(catalog);
    var manifests = new Manifests(view, ApiRehearsal::noStorage, Concurrency.system());
    var results =
        new ResultService(queries, new StoredResults(catalog, view, ApiRehearsal::noStorage));
    Routes routes = new Routes();
    new QueryRoutes(
            queries, results, catalog, manifests, new ProjectionChooser(view, _ -> {}), () -> true)
        .addTo(routes);
    var caller = Optional.of(new Caller(QueryService.REHEARSING_USER, Role.READ));
    var guard = new Guard(secret -> caller.filter(_ -> secret.equals(token)), audit);
    server =
        parts.add(
            new ApiServer(new ApiServer.Listener("127.0.0.1", 0, null), guard, routes, () -> true));
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // It never returns.
  private static <T> T noStorage(String address) {
    throw new IllegalStateException("a rehearsal has no storage at " + address);
  }

  private static Catalog catalogOf(int documents) {
    Catalog catalog = InProcessCatalog.create();
    List<Member> holders = new ArrayList<>();
    for (int disk = 1; disk <= Conventions.COPIES; disk++) {
      String name = "w" + disk;
      holders.add(
          catalog.register(
              Member.newBuilder()
                  .setId(name)
                  .setMachine(name)
                  .setAddress(name + ":1")
                  .setDiskId(disk)
                  .setCores(1)
                  .build()));
    }
    for (int document = 0; document < documents; document++) {
      Upload upload =
          catalog.beginUpload(
              "warm-up",
              Integer.toString(document),
              "",
              OptionalLong.empty(),
              ByteString.EMPTY,
              Duration.ofHours(1));
      var placement =
          Placement.newBuilder()
              .setUploadId(upload.getId())
              .addGroups(Groups.of(holders, List.of(), 0));
      var _ =
          catalog.commit(upload.getId(), upload.getAttempt(), placement.build(), ByteString.EMPTY);
    }
    return catalog;
  }

  /** Throws if the query is refused. */
  void ask(int document, String query) {
    try {
      var url = server.url().resolve("/v1/queries/" + UUID.randomUUID() + "?wait=60000").toURL();
      var request = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
      request.setRequestMethod("PUT");
      request.setRequestProperty("Authorization", "Bearer " + token);
      request.setRequestProperty("Content-Type", "application/json");
      request.setDoOutput(true);
      JSON.writeValue(
          request.getOutputStream(),
          Map.of("document", Integer.toString(document), "query", query));
      try (var reply = request.getInputStream()) {
        var _ = reply.readAllBytes();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(query, e);
    }
  }

  private static void delete(Path folder) throws IOException {
    if (Files.isDirectory(folder)) {
      try (var files = Files.newDirectoryStream(folder)) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      Files.delete(folder);
    }
  }

  @Override
  public void close() {
    parts.close();
  }
}
