package dev.piton.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegionAddressesTest {
  @Test
  void nameStandsForItsLastKnownAddresses() {
    List<String> literals = new ArrayList<>();
    URI url = URI.create("https://region.invalid:7441");
    RegionAddresses addresses =
        new RegionAddresses(
            List.of(url),
            name -> {
              if (literals.isEmpty()) {
                throw new UnknownHostException(name);
              }
              return literals.stream().map(InetAddress::ofLiteral).toArray(InetAddress[]::new);
            });
    assertThat(addresses.resolveUrls()).containsExactly(url);

    literals.addAll(List.of("127.0.0.2", "127.0.0.1"));
    List<URI> expected =
        List.of(URI.create("https://127.0.0.1:7441"), URI.create("https://127.0.0.2:7441"));
    assertThat(addresses.resolveUrls()).isEqualTo(expected);
    literals.clear();
    assertThat(addresses.resolveUrls()).isEqualTo(expected);
  }
}
