package dev.piton.server.store;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * The stores whose HTTPS port accepts no connection. A failed probe alone does not count, since a
 * store that is merely busy fails it too, while its kernel still accepts connections. Thread-safe.
 */
final class UnreachablePeers {
  private static final Duration CONNECT_TIMEOUT = Duration.ofMillis(1500);
  private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(250);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final Set<String> checkedNames = ConcurrentHashMap.newKeySet();
  private final Set<String> unreachableNames = ConcurrentHashMap.newKeySet();

  Set<String> getNames() {
    return Collections.unmodifiableSet(unreachableNames);
  }

  /** Connects to {@code url} in the background, until that succeeds or {@code isFailing} ends. */
  void startCheck(String name, URI url, BooleanSupplier isFailing) {
    if (isFailing.getAsBoolean() && checkedNames.add(name)) {
      Thread.startVirtualThread(() -> runCheck(name, url, isFailing));
    }
  }

  private void runCheck(String name, URI url, BooleanSupplier isFailing) {
    try {
      while (isFailing.getAsBoolean() && !acceptsConnection(url)) {
        unreachableNames.add(name);
        Thread.sleep(RETRY_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      unreachableNames.remove(name);
      checkedNames.remove(name);
    }
  }

  private static boolean acceptsConnection(URI url) {
    try (var socket = new Socket()) {
      int port = url.getPort() < 0 ? url.toURL().getDefaultPort() : url.getPort();
      socket.connect(new InetSocketAddress(url.getHost(), port), (int) CONNECT_TIMEOUT.toMillis());
      socket.setSoTimeout((int) CLOSE_TIMEOUT.toMillis());
      try {
        // A proxy accepts first, and closes the connection if it cannot forward it.
        return socket.getInputStream().read() >= 0;
      } catch (SocketTimeoutException _) {
        return true;
      }
    } catch (IOException _) {
      return false;
    }
  }
}
