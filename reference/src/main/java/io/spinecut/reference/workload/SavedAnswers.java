package io.spinecut.reference.workload;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.EnumMap;
import java.util.Map;
import java.util.Properties;
import java.util.function.Supplier;

/** What one sequential pass found, in a file, since a pass over 100 GB takes minutes. */
final class SavedAnswers {
  private static final int MOST_VARIANTS = 1_000;

  private SavedAnswers() {}

  /** Runs the pass only if the file isn't there yet. */
  static Map<QueryClass, Family> of(
      Path folder, String name, Supplier<Map<QueryClass, Family>> pass) {
    Path file = folder.resolve(name + ".properties");
    try {
      if (!Files.exists(file)) {
        write(pass.get(), folder, file);
      }
      return read(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void write(Map<QueryClass, Family> families, Path folder, Path file)
      throws IOException {
    Properties saved = new Properties();
    families.forEach((queryClass, family) -> {
      int variants = Math.min(MOST_VARIANTS, family.variants());
      saved.setProperty(queryClass.name(), Integer.toString(variants));
      for (int variant = 0; variant < variants; variant++) {
        saved.setProperty(queryClass + ".text." + variant, family.text(variant));
        saved.setProperty(queryClass + ".answer." + variant, family.answer(variant));
      }
    });
    Path draft = Files.createTempFile(Files.createDirectories(folder), "draft", "");
    try (Writer out = Files.newBufferedWriter(draft)) {
      saved.store(out, null);
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static Map<QueryClass, Family> read(Path file) throws IOException {
    Properties saved = new Properties();
    try (Reader in = Files.newBufferedReader(file)) {
      saved.load(in);
    }
    Map<QueryClass, Family> families = new EnumMap<>(QueryClass.class);
    for (QueryClass queryClass : QueryClass.values()) {
      if (saved.containsKey(queryClass.name())) {
        families.put(
            queryClass,
            Family.of(
                Integer.parseInt(saved.getProperty(queryClass.name())),
                variant -> saved.getProperty(queryClass + ".text." + variant),
                variant -> saved.getProperty(queryClass + ".answer." + variant)));
      }
    }
    return families;
  }
}
