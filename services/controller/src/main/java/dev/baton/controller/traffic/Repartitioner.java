package dev.baton.controller.traffic;

import dev.baton.common.ConflictException;
import dev.baton.common.Versioned;
import dev.baton.controller.environment.EnvironmentRegistry;
import dev.baton.log.map.PartitionMap;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.IngestionSettings;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes an environment's width in two commits: the first adds partitions for its readers, and the
 * second, once they include them, for its senders. A failure between the two needs no cleanup.
 * Thread-safe and blocking.
 */
record Repartitioner(
    EnvironmentRegistry registry,
    BiFunction<Environment, Integer, List<Integer>> choosePartitions,
    BiConsumer<Versioned<Environment>, List<Integer>> awaitReaders) {
  private static final Logger LOG = LoggerFactory.getLogger(Repartitioner.class);

  /** Each former map can cost a batch one lookup. */
  private static final int MAX_FORMER_MAP_COUNT = 32;

  /**
   * An automatic change yields to any concurrent one. The operator's also sets the minimum width.
   */
  Environment resizeEnvironment(Environment environment, int width, boolean isAutomatic) {
    checkFormerMaps(environment);
    List<Integer> previous = environment.resolveMap().writePartitions();
    List<Integer> target = choosePartitions.apply(environment, width);
    List<Integer> added =
        target.stream().filter(partition -> !previous.contains(partition)).toList();
    if (!added.isEmpty()) {
      awaitReaders.accept(
          registry.commitUpdate(environment, current -> current.includePartitions(added)), added);
    }
    Versioned<Environment> moved =
        registry.commitUpdate(
            environment,
            current -> {
              checkFormerMaps(current);
              IngestionSettings settings = current.resolveIngestion();
              PartitionMap map = current.resolveMap();
              if (isAutomatic
                  && (map.version() != environment.resolveMap().version()
                      || !settings.equals(environment.resolveIngestion()))) {
                throw new ConflictException("environment \"" + current.name() + "\" has changed");
              }
              return current
                  .withIngestion(isAutomatic ? settings : settings.withMinPartitionCount(width))
                  .withMap(map.moveTo(target, System.currentTimeMillis()));
            });
    LOG.info(
        "Environment \"{}\" moves from partitions {} to {} {}",
        environment.name(),
        previous,
        target,
        isAutomatic ? "because of its load" : "on request");
    return registry.awaitUpdate(moved);
  }

  private static void checkFormerMaps(Environment environment) {
    if (environment.resolveMap().formerMaps().size() >= MAX_FORMER_MAP_COUNT) {
      throw new ConflictException(
          "environment \"%s\" has had %d different sets of partitions within the deduplication window; wait up to 20 minutes"
              .formatted(environment.name(), MAX_FORMER_MAP_COUNT));
    }
  }
}
