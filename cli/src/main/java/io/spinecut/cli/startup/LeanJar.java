package io.spinecut.cli.startup;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.jr.ob.JSON;
import io.spinecut.client.SpinecutClient;
import io.spinecut.formats.table.TableFormat;
import io.spinecut.results.rows.Batch;
import io.spinecut.tree.error.SpinecutException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import me.tongfei.progressbar.ProgressBar;
import org.jline.terminal.TerminalBuilder;
import picocli.CommandLine;

/**
 * Writes one jar with just what {@code query} and its like need. On the whole class path, the JDK's
 * search for a service provider opens and indexes every jar of the servers.
 */
public final class LeanJar {
  private static final List<Class<?>> ONE_OF_EACH_JAR =
      List.of(
          LeanJar.class,
          SpinecutClient.class,
          SpinecutException.class,
          Batch.class,
          TableFormat.class,
          CommandLine.class,
          JSON.class,
          JsonFactory.class,
          ProgressBar.class,
          TerminalBuilder.class);

  private LeanJar() {}

  /** The one argument is the jar to write. */
  public static void main(String[] arguments) throws IOException, URISyntaxException {
    Set<String> written = new HashSet<>();
    var file = new BufferedOutputStream(Files.newOutputStream(Path.of(arguments[0])));
    try (var out = new ZipOutputStream(file)) {
      for (Class<?> member : ONE_OF_EACH_JAR) {
        Path jar = Path.of(member.getProtectionDomain().getCodeSource().getLocation().toURI());
        copy(jar, out, written);
      }
    }
  }

  private static void copy(Path jar, ZipOutputStream out, Set<String> written) throws IOException {
    try (var in = new ZipFile(jar.toFile())) {
      for (ZipEntry entry : Collections.list(in.entries())) {
        String name = entry.getName();
        if (!name.endsWith(".MF") && !name.endsWith("module-info.class") && written.add(name)) {
          byte[] bytes = in.getInputStream(entry).readAllBytes();
          out.putNextEntry(new ZipEntry(name));
          out.write(name.endsWith(".class") ? cacheable(bytes) : bytes);
        }
      }
    }
  }

  /** The JVM caches no class without stack maps, and picocli is compiled for Java 5. */
  private static byte[] cacheable(byte[] classFile) {
    ClassModel model = ClassFile.of().parse(classFile);
    if (model.majorVersion() >= ClassFile.JAVA_6_VERSION) {
      return classFile;
    }
    ClassTransform raiseVersion =
        (builder, element) ->
            builder.with(
                element instanceof ClassFileVersion
                    ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0)
                    : element);
    return ClassFile.of(ClassFile.StackMapsOption.GENERATE_STACK_MAPS)
        .transformClass(
            model,
            raiseVersion.andThen(
                ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)));
  }
}
