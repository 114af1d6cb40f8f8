package dev.piton.sim.generate;

import dev.piton.sim.trace.SourceText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * The directories and file names of a generated repository: modules of source files, a few very
 * wide directories, and binary assets. Source files have the indexes below {@link #getSourceCount},
 * module by module; assets follow.
 */
final class DirectoryLayout {
  private static final int MAX_DIRECTORY_DEPTH = 16;
  private static final int AREA_FAN_OUT = 8;
  private static final int FILES_PER_WIDE_DIRECTORY = 10_000;
  private static final double ASSET_FRACTION = 0.007;
  private static final int ASSETS_PER_DIRECTORY = 12;

  /** A directory, with its files' indexes by name. */
  record Directory(
      String path, int depth, Map<String, Directory> directories, Map<String, Integer> files) {
    Directory getOrAddChild(String name) {
      return directories.computeIfAbsent(
          name, _ -> new Directory(path + name + "/", depth + 1, new TreeMap<>(), new TreeMap<>()));
    }
  }

  private final SplittableRandom random;
  private final Directory root = new Directory("", 0, new TreeMap<>(), new TreeMap<>());
  private final int sourceCount;
  private int fileCount;

  DirectoryLayout(SplittableRandom random, int totalFileCount) {
    this.random = random;
    sourceCount = totalFileCount - (int) Math.ceil(totalFileCount * ASSET_FRACTION);
    // Areas nest so that each of the last level holds a few modules.
    int areaDepth = Math.max(1, (int) (Math.log(totalFileCount / 2500.0) / Math.log(AREA_FAN_OUT)));
    int nextWideIndex = FILES_PER_WIDE_DIRECTORY / 4;
    while (fileCount < sourceCount) {
      Directory module = addModuleDirectory(areaDepth);
      int maxSize = Math.min(6000, Math.max(40, sourceCount / 5));
      addModuleFiles(module, Distributions.drawLogNormal(random, 500, 1.6, 40, maxSize));
      if (fileCount >= nextWideIndex) {
        addSourceFiles(module.getOrAddChild("generated"), random.nextInt(1000, 3000));
        nextWideIndex += FILES_PER_WIDE_DIRECTORY;
      }
    }
    addAssets(totalFileCount);
  }

  Directory getRoot() {
    return root;
  }

  int getSourceCount() {
    return sourceCount;
  }

  private Directory addModuleDirectory(int areaDepth) {
    Directory area = root;
    for (int level = 0; level < areaDepth; level++) {
      // Seeding by position gives every area a fixed set of AREA_FAN_OUT child names.
      long nameSeed = 31L * area.path().hashCode() + random.nextInt(AREA_FAN_OUT);
      area = area.getOrAddChild(SourceText.pickWord(new SplittableRandom(nameSeed)));
    }
    return area.getOrAddChild(SourceText.pickWord(random) + "-" + SourceText.pickWord(random));
  }

  private void addModuleFiles(Directory module, int moduleSize) {
    int end = Math.min(sourceCount, fileCount + moduleSize);
    module.files().putIfAbsent("BUILD", fileCount++);
    List<Directory> packages = new ArrayList<>();
    for (String kind : List.of("main", "test")) {
      packages.add(module.getOrAddChild("src").getOrAddChild(kind).getOrAddChild("java"));
    }
    Directory deepest = packages.getFirst();
    while (deepest.depth() < MAX_DIRECTORY_DEPTH) {
      deepest = deepest.getOrAddChild(SourceText.pickWord(random));
    }
    addSourceFiles(deepest, Math.min(4, end - fileCount));
    while (fileCount < end) {
      Directory parent = packages.get(random.nextInt(packages.size()));
      Directory child = parent.getOrAddChild(SourceText.pickWord(random));
      if (child.depth() < MAX_DIRECTORY_DEPTH) {
        packages.add(child);
      }
      addSourceFiles(
          child, Math.min(end - fileCount, Distributions.drawLogNormal(random, 1.5, 1.5, 1, 200)));
    }
  }

  private void addSourceFiles(Directory directory, int count) {
    for (int added = 0; added < count && fileCount < sourceCount; added++) {
      String word = SourceText.pickWord(random);
      String name = Character.toUpperCase(word.charAt(0)) + word.substring(1) + fileCount;
      directory.files().put(name + (fileCount % 97 == 0 ? ".sh" : ".java"), fileCount++);
    }
  }

  private void addAssets(int totalFileCount) {
    while (fileCount < totalFileCount) {
      int group = (fileCount - sourceCount) / ASSETS_PER_DIRECTORY;
      root.getOrAddChild("third_party")
          .getOrAddChild("vendor" + group / 40)
          .getOrAddChild("package" + group % 40)
          .files()
          .put(SourceText.pickWord(random) + fileCount + ".bin", fileCount++);
    }
  }
}
