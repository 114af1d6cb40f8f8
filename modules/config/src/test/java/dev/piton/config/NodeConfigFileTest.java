package dev.piton.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigFileTest {
  private static final String STORE =
      """
      name = "store-0"
      role = "store"
      epoch = "0123456789abcdef"
      data_directory = "../data"

      [listen]
      http = "127.0.0.1:7083"
      tls = "[::]:7443"

      [keys]
      key_store = "node.p12"
      ca_certificate = "/etc/a \\"b\\"\\\\c.pem"
      token_keys = "token-keys.json"

      [capacity]
      cache_memory = "2 MiB"
      cache_disk = "3gb"
      warm_git_trees = true

      [raft]
      listen = "10.0.0.1:7400"
      key_store = "raft.p12"
      trust_store = "raft-trust.p12"
      lost_stores = ["store-1"]
      stores = [
        {name = "store-0", raft_address = "10.0.0.1:7400", url = "https://10.0.0.1:7443"},
        {name = "store-1", raft_address = "10.0.0.2:7400", url = "https://10.0.0.2:7443/"},
      ]
      """;

  @TempDir private Path directory;

  @Test
  void resolvesPathsUnitsAndDefaults() throws IOException {
    NodeConfig config = readText(STORE);
    assertThat(config.dataDirectory()).isEqualTo(directory.resolveSibling("data"));
    assertThat(config.listeners().tls()).isEqualTo(new HostPort("::", 7443));
    assertThat(config.getCacheMemoryBytes()).isEqualTo(2 << 20);
    assertThat(config.getCacheDiskBytes()).isEqualTo(3_000_000_000L);
    assertThat(config.getDiskReserveBytes()).isBetween(1L, 2L << 30);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0",
    "1048576, 1048576",
    "20 B, 20",
    "1.5 GiB, 1610612736",
    "0.5gb, 500000000",
    "' 20  Gi ', 21474836480"
  })
  void readsWhatItWrites(String size, long expectedBytes) throws IOException {
    NodeConfig config = readText(STORE.replace("3gb", size));
    assertThat(config.getCacheDiskBytes()).isEqualTo(expectedBytes);
    NodeConfigWriter.write(config, directory.resolve("copy.toml"));
    assertThat(NodeConfigFile.read(directory.resolve("copy.toml"))).isEqualTo(config);
  }

  @Test
  void ignoresByteOrderMarkLineEndingsAndCaseOfRole() throws IOException {
    String variant = "\uFEFF" + STORE.replace("\"store\"", "\"Store\"").replace("\n", "\r\n\r\n");
    assertThat(readText(variant)).isEqualTo(readText(STORE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          127.0.0.1:7083 | 0.0.0.0:7083 | listen.http = "0.0.0.0:7083": plain HTTP
          127.0.0.1:7083 | 127.0.0.1:70830 | listen.http = "127.0.0.1:70830": port
          cache_disk | cache_disc | capacity.cache_disc = "3gb": unknown key
          "3gb" | -1 | capacity.cache_disk = -1: expected a size
          "3gb" | "99999999999 TiB" | the size exceeds
          "3gb" | 1.5 | capacity.cache_disk = 1.5: expected
          "3gb" | 20 | capacity.cache_disk = 20: expected a unit, as in "20 MiB" or "20 GiB"
          "3gb" | "1.5" | expected a unit
          "3gb" | "1,5 GiB" | expected a size
          "3gb" | "8G" | expected a size
          https://10.0.0.2 | https://0.0.0.0 | expected the address of one machine
          https://10.0.0.2 | https://[::] | expected the address of one machine
          10.0.0.2:7400 | 0.0.0.0:7400 | expected the address of one machine
          10.0.0.2:7400 | 10.0.2:7400 | a full IP address
          10.0.0.2:7400 | 10.0.0.256:7400 | a full IP address
          10.0.0.2:7400 | 010.0.0.2:7400 | a full IP address
          10.0.0.2:7400 | a..example.com:7400 | expected a DNS name
          ../data | ~/data | data_directory = "~/data": expected a plain path
          ../data | $HOME/data | expected a plain path
          ../data | file:///data | expected a plain path
          role = "store" | role = "edge" | role = "edge": expected store
          role = "store" | role = "host" | only a store has Raft settings
          role = "store" | role = store | invalid TOML at line 2
          epoch | #epoch | epoch is missing
          tls = | #tls = | listen.tls is missing
          https://10.0.0.2 | http://10.0.0.2 | raft.stores[1].url = "http://10.0.0.2:7443/"
          10.0.0.2:7400 | 10.0.0.1:7400 | raft.stores[1].raft_address = "10.0.0.1:7400"
          {name = "store-0" | {name = "store-2" | expected an entry for this store
          ["store-1"] | ["store-0"] | raft.lost_stores = ["store-0"]
          """)
  void rejectionNamesFileKeyAndValue(String target, String replacement, String expected) {
    assertThatThrownBy(() -> readText(STORE.replace(target, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll(directory.resolve("node.toml").toString(), expected);
  }

  private NodeConfig readText(String text) throws IOException {
    return NodeConfigFile.read(Files.writeString(directory.resolve("node.toml"), text));
  }
}
