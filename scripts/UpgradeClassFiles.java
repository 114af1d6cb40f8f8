import static java.lang.classfile.ClassFile.JAVA_8_VERSION;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/**
 * Copies a jar, rewriting its Java 5 class files as Java 8 ones with stack maps and the same code.
 * The AOT cache of JDK 25 skips a class without stack maps, and picocli's have none.
 *
 * <p>Usage: java UpgradeClassFiles.java INPUT_JAR OUTPUT_JAR
 */
final class UpgradeClassFiles {
  private static final ClassTransform UPGRADE =
      ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
          .andThen(
              (builder, element) -> {
                if (element instanceof ClassFileVersion old && old.majorVersion() < JAVA_8_VERSION) {
                  builder.withVersion(JAVA_8_VERSION, 0);
                } else {
                  builder.with(element);
                }
              });

  public static void main(String[] arguments) throws IOException {
    Path inputJar = Path.of(arguments[0]);
    Path temporaryJar = Path.of(arguments[1] + ".tmp");
    Files.copy(inputJar, temporaryJar, StandardCopyOption.REPLACE_EXISTING);
    try (URLClassLoader loader = new URLClassLoader(new URL[] {inputJar.toUri().toURL()});
        FileSystem jar = FileSystems.newFileSystem(temporaryJar);
        Stream<Path> entries = Files.walk(jar.getPath("/"))) {
      ClassFile classFile =
          ClassFile.of(
              ClassFile.ClassHierarchyResolverOption.of(
                  ClassHierarchyResolver.ofResourceParsing(loader)),
              ClassFile.StackMapsOption.GENERATE_STACK_MAPS);
      for (Path entry : entries.toList()) {
        if (entry.toString().endsWith(".class") && !entry.startsWith("/META-INF")) {
          Files.write(entry, classFile.transformClass(classFile.parse(entry), UPGRADE));
        }
      }
    }
    Files.move(temporaryJar, Path.of(arguments[1]), StandardCopyOption.ATOMIC_MOVE);
  }
}
