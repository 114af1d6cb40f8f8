package dev.piton.cli.framework;

import picocli.CommandLine.Option;

/** The {@code --json} mixin of every command that prints data. */
public final class JsonOption {
  @Option(names = "--json", description = "Print JSON instead of text.")
  private boolean enabled;

  JsonOption() {}

  JsonOption(boolean enabled) {
    this.enabled = enabled;
  }

  public boolean isEnabled() {
    return enabled;
  }
}
