import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;

/**
 * Usage: java -cp ZSTD_JAR TrainDictionary.java OLD_DIRECTORY TIP_DIRECTORY OUTPUT_FILE. Trains a
 * 112 KiB dictionary on OLD_DIRECTORY, and prints the compressed sizes of TIP_DIRECTORY.
 */
List<byte[]> readFiles(String directory) throws IOException {
  List<byte[]> files = new ArrayList<>();
  try (Stream<Path> paths = Files.walk(Path.of(directory))) {
    for (Path path : paths.filter(each -> Files.isRegularFile(each, LinkOption.NOFOLLOW_LINKS)).sorted().toList()) {
      files.add(Files.readAllBytes(path));
    }
  }
  return files;
}

void main(String[] arguments) throws IOException {
  List<byte[]> samples = readFiles(arguments[0]);
  Collections.shuffle(samples, new Random(1));
  ZstdDictTrainer trainer = new ZstdDictTrainer(16 << 20, 112 << 10);
  samples.stream().filter(sample -> sample.length > 0 && sample.length <= 64 << 10).forEach(trainer::addSample);
  byte[] dictionary = trainer.trainSamples();
  Files.write(Path.of(arguments[2]), dictionary);
  List<byte[]> files = readFiles(arguments[1]);
  try (ZstdCompressCtx context = new ZstdCompressCtx().loadDict(dictionary)) {
    System.out.printf(
        "file_count=%d uncompressed_bytes=%d alone_bytes=%d dictionary_bytes=%d%n",
        files.size(),
        files.stream().mapToLong(file -> file.length).sum(),
        files.stream().mapToLong(file -> Math.min(file.length, Zstd.compress(file).length)).sum(),
        files.stream().mapToLong(file -> Math.min(file.length, context.compress(file).length)).sum());
  }
}
