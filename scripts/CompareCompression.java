import com.github.luben.zstd.*;
import java.lang.management.ManagementFactory;

/**
 * Usage: java -cp ZSTD_JAR CompareCompression.java TIP_DIRECTORY OLD_DIRECTORY. Codes every file of
 * up to 1 MiB alone, with a dictionary trained on OLD_DIRECTORY, and in streams of consecutive files.
 * CPU times are per 300 files, for each of three alternating rounds after a warm-up round.
 */
record Design(String name, int level, byte[] dictionary, List<byte[]> units) {}

List<byte[]> readFiles(String directory) throws IOException {
  List<byte[]> files = new ArrayList<>();
  try (Stream<Path> paths = Files.walk(Path.of(directory))) {
    for (Path path : paths.filter(each -> Files.isRegularFile(each, LinkOption.NOFOLLOW_LINKS)).sorted().toList()) {
      if (Files.size(path) > 0 && Files.size(path) <= 1 << 20) {
        files.add(Files.readAllBytes(path));
      }
    }
  }
  return files;
}

List<byte[]> joinFiles(List<byte[]> files, int fileCount) {
  return files.stream().gather(Gatherers.windowFixed(fileCount)).map(window -> {
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    window.forEach(joined::writeBytes);
    return joined.toByteArray();
  }).toList();
}

long readCpuNanos() {
  return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
}

void main(String[] arguments) throws Exception {
  List<byte[]> files = readFiles(arguments[0]);
  List<byte[]> samples = readFiles(arguments[1]);
  Collections.shuffle(samples, new Random(1));
  ZstdDictTrainer trainer = new ZstdDictTrainer(16 << 20, 112 << 10);
  samples.stream().filter(sample -> sample.length <= 64 << 10).forEach(trainer::addSample);
  byte[] dictionary = trainer.trainSamples();
  List<byte[]> scattered = new ArrayList<>(files);
  Collections.shuffle(scattered, new Random(2));
  List<Design> designs = List.of(
      new Design("alone", 3, null, files),
      new Design("alone, level 9", 9, null, files),
      new Design("dictionary", 3, dictionary, files),
      new Design("stream of 300", 3, null, joinFiles(files, 300)),
      new Design("stream of 300, level 1", 1, null, joinFiles(files, 300)),
      new Design("stream of 3 scattered", 3, null, joinFiles(scattered, 3)));
  double scale = 300.0 / files.size();
  System.out.printf("files=%d KB_per_300=%.0f%n", files.size(), files.stream().mapToLong(file -> file.length).sum() * scale / 1e3);
  Map<String, String> lines = new LinkedHashMap<>();
  for (int round = 0; round < 4; round++) {
    for (Design design : designs) {
      try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(design.level());
          ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
        if (design.dictionary() != null) {
          compressor.loadDict(new ZstdDictCompress(dictionary, design.level()));
          decompressor.loadDict(new ZstdDictDecompress(dictionary));
        }
        long sizeBytes = 0, compressNanos = 0, decompressNanos = 0, hashNanos = 0;
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        for (List<byte[]> units : design.units().stream().gather(Gatherers.windowFixed(100)).toList()) {
          long start = readCpuNanos();
          List<byte[]> frames = units.stream().map(compressor::compress).toList();
          long compressed = readCpuNanos();
          List<byte[]> outputs = IntStream.range(0, units.size()).mapToObj(index -> decompressor.decompress(frames.get(index), units.get(index).length)).toList();
          long decompressed = readCpuNanos();
          outputs.forEach(digest::digest);
          hashNanos += readCpuNanos() - decompressed;
          compressNanos += compressed - start;
          decompressNanos += decompressed - compressed;
          for (int index = 0; index < units.size(); index++) {
            sizeBytes += Math.min(frames.get(index).length, units.get(index).length);
            if (!Arrays.equals(outputs.get(index), units.get(index))) {
              throw new IllegalStateException(design.name() + " changed unit index=" + index);
            }
          }
        }
        lines.merge(design.name(), round == 0 ? "KB=%.0f compress/decompress/hash ms:".formatted(sizeBytes * scale / 1e3)
            : " %.2f/%.2f/%.2f".formatted(compressNanos * scale / 1e6, decompressNanos * scale / 1e6, hashNanos * scale / 1e6), String::concat);
      }
    }
  }
  lines.forEach((name, line) -> System.out.printf("%-24s%s%n", name, line));
}
