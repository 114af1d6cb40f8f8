package dev.piton.sim.command;

import dev.piton.sim.trace.ReadPlan.Access;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of {@code run} and {@code replay} for large jobs. */
final class LargeJobOption {
  @Option(
      names = "--large-jobs",
      paramLabel = "VIA",
      converter = AccessConverter.class,
      description =
          "checkout, mount, lazy-mount, git-hint, git-view or git-plain for every large job (default: as in the trace).")
  @Nullable Access access;

  @Option(
      names = "--tar-peer",
      paramLabel = "N",
      description = "Afterwards, repeat N of this machine's large jobs with `tar x` (default: 0).")
  int tarPeerCount;

  static final class AccessConverter implements ITypeConverter<Access> {
    @Override
    public Access convert(String text) {
      List<Access> choices = List.of(Access.values());
      return choices.stream()
          .filter(choice -> choice.getWireName().equalsIgnoreCase(text))
          .findFirst()
          .orElseThrow(() ->
              new TypeConversionException(
                  "'"
                      + text
                      + "' is not one of "
                      + choices.stream().map(Access::getWireName).toList()));
    }
  }
}
