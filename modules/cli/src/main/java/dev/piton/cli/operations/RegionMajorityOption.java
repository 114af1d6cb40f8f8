package dev.piton.cli.operations;

import picocli.CommandLine.Option;

/** The operator's consent to a layout that does not survive the loss of one region. */
final class RegionMajorityOption {
  @Option(
      names = "--allow-region-majority",
      description = "Proceed although one region gets a majority of the stores.")
  boolean isAllowed;
}
