package dev.piton.systemtests.harness;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A node of {@code cluster.json}, without its pid, which changes on a restart. */
public record TestNode(
    String name,
    String role,
    int region,
    String url,
    @Nullable String socketUrl,
    Path dataDirectory) {}
