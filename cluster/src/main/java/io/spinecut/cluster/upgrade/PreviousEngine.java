package io.spinecut.cluster.upgrade;

import io.spinecut.query.EngineVersion;
import io.spinecut.tree.error.SpinecutException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The engine of the release that a worker ran before this one. It runs the tasks of coordinators
 * that still have that release, and is loaded when the first arrives.
 */
public final class PreviousEngine implements AutoCloseable {
  public static final PreviousEngine NONE = new PreviousEngine(null, Map.of(), () -> 0);

  private static final Logger LOG = LoggerFactory.getLogger(PreviousEngine.class);

  private final Map<String, String> settings;
  private final LongSupplier freeBytes;
  private volatile @Nullable KeptEngine kept;
  private volatile @Nullable TaskEngine loaded;

  /** {@code settings} are those that {@link TaskEngine} names, bar the class path. */
  public PreviousEngine(
      @Nullable KeptEngine kept, Map<String, String> settings, LongSupplier freeBytes) {
    this.kept = kept;
    this.settings = settings;
    this.freeBytes = freeBytes;
  }

  /** The versions whose tasks this worker can run, its own first. */
  public List<Integer> versions() {
    return kept instanceof KeptEngine other
        ? List.of(EngineVersion.own(), other.version())
        : List.of(EngineVersion.own());
  }

  public boolean is(int version) {
    return kept instanceof KeptEngine other && other.version() == version;
  }

  /** Whether it planned the superstep with these shared bytes. */
  public boolean planned(byte[] shared) {
    return kept != null && is(EngineVersion.of(shared));
  }

  /** An engine that can't be loaded or linked fails only this worker's part, never the query. */
  public byte[] call(Function<TaskEngine, byte[]> work) {
    try {
      return work.apply(loaded instanceof TaskEngine engine ? engine : load());
    } catch (LinkageError e) {
      throw unusable(e);
    }
  }

  public void ifLoaded(Consumer<TaskEngine> work) {
    if (loaded instanceof TaskEngine engine) {
      work.accept(engine);
    }
  }

  private synchronized TaskEngine load() {
    if (loaded instanceof TaskEngine engine) {
      return engine;
    }
    if (!(kept instanceof KeptEngine files)) {
      throw unusable("it has been given up");
    }
    Map<String, String> all = new HashMap<>(settings);
    all.put(
        TaskEngine.CLASS_PATH,
        files.classPath().stream()
                .map(Path::toString)
                .collect(Collectors.joining(File.pathSeparator))
            + File.pathSeparator
            + System.getProperty("java.class.path"));
    try {
      TaskEngine engine =
          new EngineLoader(files)
              .loadClass(TaskEngine.IMPLEMENTATION)
              .asSubclass(TaskEngine.class)
              .getConstructor(Map.class, LongSupplier.class)
              .newInstance(all, freeBytes);
      loaded = engine;
      LOG.atInfo().addKeyValue("engine", files.version()).log("loaded the previous engine");
      return engine;
    } catch (IOException | ReflectiveOperationException | LinkageError e) {
      kept = null;
      LOG.warn("cannot load the previous release's engine", e);
      throw unusable(e);
    }
  }

  private static SpinecutException unusable(Object why) {
    return SpinecutException.unavailable(
        "ENGINE_MISMATCH", "this worker can't run the coordinator's version of the engine: " + why);
  }

  @Override
  public synchronized void close() {
    kept = null;
    ifLoaded(TaskEngine::close);
  }
}
