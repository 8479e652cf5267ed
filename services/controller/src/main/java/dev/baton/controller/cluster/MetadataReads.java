package dev.baton.controller.cluster;

import dev.baton.common.Versioned;
import dev.baton.log.route.Route;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.Table;
import dev.baton.metadata.registry.Tables;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Linearizable reads of whole tables, without the entries' versions. */
public final class MetadataReads {
  private MetadataReads() {}

  public static <T> CompletableFuture<List<T>> readValues(MetadataStore metadata, Table<T> table) {
    return metadata
        .readTable(table)
        .thenApply(entries -> entries.values().stream().map(Versioned::value).toList());
  }

  /** Reads the routes by partition. */
  public static CompletableFuture<SortedMap<Integer, Route>> readRoutes(MetadataStore metadata) {
    return readValues(metadata, Tables.ROUTES)
        .thenApply(routes -> {
          SortedMap<Integer, Route> byPartition = new TreeMap<>();
          routes.forEach(route -> byPartition.put(route.partition(), route));
          return byPartition;
        });
  }
}
