package dev.piton.config;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DataDirectoryTest {
  private static final String EPOCH = "a".repeat(32);
  private static final String OTHER_EPOCH = "b".repeat(32);

  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource(Role.class)
  void keepsStateInTheSameEpoch(Role role) throws IOException {
    Path stateFile = createState(role);
    DataDirectory.open(directory, role, EPOCH).close();
    assertThat(stateFile).exists();
  }

  @ParameterizedTest
  @EnumSource(Role.class)
  void rejectsNewerFormat(Role role) throws IOException {
    createState(role);
    Files.writeString(directory.resolve("format.toml"), "format_version = 2\n");
    assertRejectedAndUntouched(role, EPOCH, "format_version=2");
  }

  @Test
  void storeRejectsAnotherEpochAndMissingMarker() throws IOException {
    createState(Role.STORE);
    assertRejectedAndUntouched(Role.STORE, OTHER_EPOCH, "epoch=" + EPOCH);
    Files.delete(directory.resolve("format.toml"));
    assertRejectedAndUntouched(Role.STORE, OTHER_EPOCH, "epoch=" + EPOCH);
    Files.delete(directory.resolve("format-copy.toml"));
    assertRejectedAndUntouched(Role.STORE, EPOCH, "format.toml");
  }

  @Test
  void storeRepairsEitherMarkerFromTheOther() throws IOException {
    Path stateFile = createState(Role.STORE);
    for (String name : List.of("format.toml", "format-copy.toml")) {
      Files.write(directory.resolve(name), new byte[] {-1, 0, 7});
      DataDirectory.open(directory, Role.STORE, EPOCH).close();
      assertThat(directory.resolve(name)).content().contains(EPOCH);
    }
    assertThat(stateFile).exists();
  }

  @Test
  void storeRepairsAFlippedBitInItsEpoch() throws IOException {
    createState(Role.STORE);
    Path marker = directory.resolve("format.toml");
    Files.writeString(marker, Files.readString(marker).replace("\"a", "\"c"));
    DataDirectory.open(directory, Role.STORE, EPOCH).close();
    assertThat(marker).content().contains(EPOCH);
  }

  @Test
  void storeRepairsEachFlippedBitOfItsMarker() throws IOException {
    createState(Role.STORE);
    Path marker = directory.resolve("format.toml");
    byte[] intact = Files.readAllBytes(marker);
    for (int bitIndex = 0; bitIndex < 8 * intact.length; bitIndex++) {
      byte[] damaged = intact.clone();
      damaged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      Files.write(marker, damaged);
      DataDirectory.open(directory, Role.STORE, EPOCH).close();
      assertThat(marker).content().contains("format_version = 1").containsIgnoringCase(EPOCH);
    }
  }

  @Test
  void storeRepairsAFlippedEpochBesideADamagedCopy() throws IOException {
    createState(Role.STORE);
    Path marker = directory.resolve("format.toml");
    Files.writeString(marker, Files.readString(marker).replace("\"a", "\"c"));
    Files.write(directory.resolve("format-copy.toml"), new byte[] {-1, 0, 7});
    DataDirectory.open(directory, Role.STORE, EPOCH).close();
    assertThat(marker).content().contains(EPOCH);
  }

  @Test
  void storeRejectsNewerFormatInBothMarkers() throws IOException {
    createState(Role.STORE);
    for (String name : List.of("format.toml", "format-copy.toml")) {
      Path marker = directory.resolve(name);
      Files.writeString(marker, Files.readString(marker).replace("= 1", "= 3"));
    }
    assertRejectedAndUntouched(Role.STORE, EPOCH, "format_version=3");
  }

  @Test
  void cacheRejectsDirectoryOfStore() throws IOException {
    createState(Role.STORE);
    assertRejectedAndUntouched(Role.HOST, OTHER_EPOCH, "holds a store's data");
  }

  @Test
  void cacheDropsOnlyItsStateOnAnotherEpoch() throws IOException {
    Path stateFile = createState(Role.REGION);
    Path foreignFile = Files.createFile(directory.resolve("notes"));
    DataDirectory.open(directory, Role.REGION, OTHER_EPOCH).close();
    assertThat(stateFile).doesNotExist();
    assertThat(foreignFile).exists();
  }

  @Test
  void cacheDropsItsStateOnDamagedMarker() throws IOException {
    Path stateFile = createState(Role.HOST);
    Files.write(directory.resolve("format.toml"), new byte[] {-1, 0, 7});
    DataDirectory.open(directory, Role.HOST, EPOCH).close();
    assertThat(stateFile).doesNotExist();
  }

  @Test
  void rejectsSecondUser() throws IOException {
    try (DataDirectory _ = DataDirectory.open(directory, Role.STORE, EPOCH)) {
      assertThatThrownBy(() -> DataDirectory.open(directory, Role.STORE, EPOCH))
          .hasMessageContaining("uses");
    }
  }

  private Path createState(Role role) throws IOException {
    try (DataDirectory data = DataDirectory.open(directory, role, EPOCH)) {
      return Files.createFile(data.getStateDirectory().resolve("state"));
    }
  }

  private void assertRejectedAndUntouched(Role role, String epoch, String expected)
      throws IOException {
    Map<Path, Object> before = readModificationTimes();
    assertThatThrownBy(() -> DataDirectory.open(directory, role, epoch))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expected);
    assertThat(readModificationTimes()).isEqualTo(before);
  }

  private Map<Path, Object> readModificationTimes() throws IOException {
    Map<Path, Object> times = new HashMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        times.put(path, Files.getLastModifiedTime(path));
      }
    }
    return times;
  }

  @ParameterizedTest
  @EnumSource(Role.class)
  void stateOfAnEarlierReleaseBecomesPrivate(Role role) throws IOException {
    Path stateDirectory = requireNonNull(createState(role).getParent());
    Files.setPosixFilePermissions(stateDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));

    DataDirectory.open(directory, role, EPOCH).close();

    assertThat(Files.getPosixFilePermissions(stateDirectory))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }
}
