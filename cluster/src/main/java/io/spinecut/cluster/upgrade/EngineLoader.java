package io.spinecut.cluster.upgrade;

import io.spinecut.tree.error.SpinecutException;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Set;

/** Takes Spinecut's classes from another release's jars, and libraries from this release. */
final class EngineLoader extends URLClassLoader {
  private static final Set<String> SHARED =
      Set.of(
          TaskEngine.class.getName(),
          SpinecutException.class.getName(),
          SpinecutException.Kind.class.getName());

  static {
    registerAsParallelCapable();
  }

  EngineLoader(KeptEngine engine) throws IOException {
    super("engine-" + engine.version(), new URL[0], EngineLoader.class.getClassLoader());
    for (Path entry : engine.classPath()) {
      addURL(entry.toUri().toURL());
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.spinecut.") || SHARED.contains(name)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  public URL getResource(String name) {
    return name.startsWith("io/spinecut/") ? findResource(name) : super.getResource(name);
  }
}
