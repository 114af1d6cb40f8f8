package dev.piton.systemtests.mount;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Generates a tree and shell scripts over so few names that most operations collide. */
final class RandomOperations {
  private static final int NAME_COUNT = 3;

  /** Prints every name with its type, mode, size and link target, and each file's checksum. */
  private static final String LISTING =
      """
      find . -mindepth 1 \\( -type d -printf '%p/\\n' -o -printf '%p %y %m %s %l\\n' \\) | sort
      find . -type f -exec cksum {} + | sort
      """;

  private final Random random;

  RandomOperations(Random random) {
    this.random = random;
  }

  /** Many files and directories have equal content, which must not make them one. */
  Map<String, String> createFiles() {
    Map<String, String> files = new TreeMap<>(Map.of("kept", "text"));
    for (int index = 0; index < 200; index++) {
      files.put(
          choosePath(3) + "/" + chooseName() + ".txt",
          ("line " + random.nextInt(2) + "\n").repeat(50));
    }
    return files;
  }

  String chooseName() {
    return "n" + random.nextInt(NAME_COUNT);
  }

  private String choosePath(int depth) {
    return depth == 1 ? chooseName() : chooseName() + "/" + choosePath(depth - 1);
  }

  private String chooseDirectory() {
    return choosePath(random.nextInt(8) == 0 ? 1 : 2 + random.nextInt(2));
  }

  private String chooseFile() {
    return choosePath(3) + "/" + chooseName() + ".txt";
  }

  /** The script prints the outcome of each operation, and then the tree. */
  String createScript(int operationCount) {
    StringBuilder script = new StringBuilder("umask 022\n");
    for (int index = 0; index < operationCount; index++) {
      script
          .append("{ ")
          .append(createOperation())
          .append("; } 2>&1 || echo failed ")
          .append(index)
          .append('\n');
    }
    return script + LISTING;
  }

  private String createOperation() {
    return switch (random.nextInt(14)) {
      case 0 -> "echo " + random.nextInt() + " | tee -a " + chooseFile();
      case 1 -> "echo " + random.nextInt() + " | tee " + chooseFile();
      case 2 -> "truncate -s " + random.nextInt(600) + " " + chooseFile();
      case 3 -> "chmod " + (random.nextBoolean() ? "755 " : "644 ") + chooseFile();
      case 4 -> "touch " + chooseFile();
      case 5 -> "rm " + chooseFile();
      case 6 -> "rm -r " + choosePath(3);
      case 7 -> "mkdir -p " + chooseDirectory();
      case 8 -> "mv -T " + chooseFile() + " " + chooseFile();
      case 9 -> "mv -T " + chooseDirectory() + " " + chooseDirectory();
      case 10 -> "ln -sfT target" + random.nextInt(3) + " " + chooseFile();
      case 11 ->
          "cp -T " + chooseFile() + " " + (random.nextBoolean() ? chooseFile() : choosePath(3));
      case 12 -> "rmdir " + chooseDirectory();
      default -> {
        String first = choosePath(2);
        String second = choosePath(2);
        String swap = "swap" + random.nextInt(1000);
        yield String.join(
            " && ",
            "mv -T " + first + " " + swap,
            "mv -T " + second + " " + first,
            "mv -T " + swap + " " + second);
      }
    };
  }
}
