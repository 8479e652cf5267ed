package dev.baton.cli.command;

import dev.baton.bench.workload.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Overrides who chooses the partitions of a workload's environments. */
final class SizingOption {
  @Option(
      names = "--sizing",
      paramLabel = "MODE",
      description = {
        "auto: Baton chooses each environment's partitions (default, except in uniform and demo).",
        "base, peak: they are fixed, and fit its traffic before or during an incident."
      })
  private Workload.@Nullable Sizing sizing;

  Workload applyTo(Workload workload) {
    return sizing == null ? workload : workload.withSizing(sizing);
  }
}
