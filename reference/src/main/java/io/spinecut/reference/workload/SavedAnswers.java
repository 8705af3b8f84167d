package io.spinecut.reference.workload;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one pass over a document found, in a file, since a pass over 100 GB takes minutes. */
public final class SavedAnswers {
  private static final int MOST_VARIANTS = 1_000;
  private static final String FORMS = "forms";

  private SavedAnswers() {}

  /**
   * The families by the names of their forms. With a folder, the pass runs only if the file isn't
   * there yet.
   */
  public static Map<String, Family> of(
      @Nullable Path folder, String name, Supplier<Map<String, Family>> pass) {
    if (folder == null) {
      return pass.get();
    }
    Path file = folder.resolve(name + ".answers");
    try {
      if (!Files.exists(file)) {
        write(pass.get(), folder, file);
      }
      return read(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void write(Map<String, Family> families, Path folder, Path file)
      throws IOException {
    Properties saved = new Properties();
    saved.setProperty(FORMS, String.join(",", families.keySet()));
    families.forEach((form, family) -> {
      int variants = Math.min(MOST_VARIANTS, family.variants());
      saved.setProperty(form, Integer.toString(variants));
      for (int variant = 0; variant < variants; variant++) {
        saved.setProperty(form + ".text." + variant, family.text(variant));
        saved.setProperty(form + ".answer." + variant, family.answer(variant));
      }
    });
    Path draft = Files.createTempFile(Files.createDirectories(folder), "draft", "");
    try (Writer out = Files.newBufferedWriter(draft)) {
      saved.store(out, null);
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static Map<String, Family> read(Path file) throws IOException {
    Properties saved = new Properties();
    try (Reader in = Files.newBufferedReader(file)) {
      saved.load(in);
    }
    Map<String, Family> families = new LinkedHashMap<>();
    for (String form : saved.getProperty(FORMS).split(",", -1)) {
      families.put(
          form,
          Family.of(
              Integer.parseInt(saved.getProperty(form)),
              variant -> saved.getProperty(form + ".text." + variant),
              variant -> saved.getProperty(form + ".answer." + variant)));
    }
    return families;
  }
}
