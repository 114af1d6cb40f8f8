package dev.piton.consensus.transport;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Comparator;

/**
 * Only C2 has the intrinsics of AES-GCM. Without them it is three times slower than ChaCha20, and
 * bounds the download of a snapshot.
 */
final class CipherSuites {
  private static final String CHACHA20 = "TLS_CHACHA20_POLY1305_SHA256";
  private static final boolean HAS_C2 =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .getVMOption("TieredStopAtLevel")
          .getValue()
          .equals("4");

  private CipherSuites() {}

  /** Returns {@code suites} in this JVM's order of preference. The server's order decides. */
  static String[] sortSuites(String[] suites) {
    return Arrays.stream(suites)
        .sorted(Comparator.comparing(suite -> HAS_C2 || !suite.equals(CHACHA20)))
        .toArray(String[]::new);
  }
}
