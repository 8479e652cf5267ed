package dev.baton.metadata.protocol;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link MetadataRequest}, which says what field it fills. */
public record MetadataReply(
    List<StoredPage> pages,
    boolean applied,
    Map<String, TableChanges> changesByTable,
    @Nullable Lineage lineage) {
  public static MetadataReply ofPages(List<StoredPage> pages) {
    return new MetadataReply(pages, false, Map.of(), null);
  }

  public static MetadataReply ofWrite(boolean isApplied) {
    return new MetadataReply(List.of(), isApplied, Map.of(), null);
  }

  public static MetadataReply ofChanges(Map<String, TableChanges> changesByTable) {
    return new MetadataReply(List.of(), false, changesByTable, null);
  }

  public MetadataReply withLineage(Lineage present) {
    return new MetadataReply(pages, applied, changesByTable, present);
  }
}
