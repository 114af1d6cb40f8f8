package dev.piton.sim.run;

import dev.piton.model.PitonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the files that the build compiles from {@code tools/native}. */
public final class NativeTools {
  private NativeTools() {}

  /** Returns the root of the distribution whose {@code bin/piton} is {@code executable}. */
  public static Path findHome(Path executable) throws IOException {
    return executable.toRealPath().resolve("../..").normalize();
  }

  /** Returns {@code libexec/NAME}, or rejects the simulation if it was not built. */
  public static Path findTool(Path executable, String name) throws IOException {
    Path tool = findHome(executable).resolve("libexec").resolve(name);
    if (!Files.exists(tool)) {
      throw PitonException.invalidRequest(
          "file=" + tool + " is absent; build the distribution with a C compiler");
    }
    return tool;
  }
}
