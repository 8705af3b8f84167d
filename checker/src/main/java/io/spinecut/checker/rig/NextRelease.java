package io.spinecut.checker.rig;

import io.spinecut.checker.system.Shell;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.constant.ConstantDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;

/**
 * A build that stands in for the next release: this one, with the next numbers of the release and
 * the engine. Each refuses the other's tasks, just as two real releases do.
 */
final class NextRelease {
  private NextRelease() {}

  /** Writes the classes that differ into a folder, and returns the build's class path. */
  static String build(Path folder) throws IOException {
    raise("io/spinecut/query/Recipe.class", Set.of("engine"), folder);
    raise("io/spinecut/cluster/rpc/Release.class", Set.of("name", "number"), folder);
    return folder + File.pathSeparator + Shell.CLASS_PATH;
  }

  /** Changes the constants that these methods return. */
  private static void raise(String file, Set<String> methods, Path folder) throws IOException {
    byte[] bytes;
    try (InputStream in = NextRelease.class.getClassLoader().getResourceAsStream(file)) {
      bytes = Objects.requireNonNull(in, file).readAllBytes();
    }
    ClassTransform raising =
        ClassTransform.transformingMethodBodies(
            method -> methods.contains(method.methodName().stringValue()),
            (code, element) -> {
              if (element instanceof ConstantInstruction constant) {
                code.loadConstant(next(constant.constantValue()));
              } else {
                code.with(element);
              }
            });
    Files.createDirectories(folder.resolve(file).resolveSibling(""));
    Files.write(
        folder.resolve(file), ClassFile.of().transformClass(ClassFile.of().parse(bytes), raising));
  }

  private static ConstantDesc next(ConstantDesc value) {
    if (value instanceof Integer number) {
      return number + 1;
    }
    return value + "-next";
  }
}
