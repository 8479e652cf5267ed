package dev.baton.metadata.protocol;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;

/**
 * A call to a controller. One that has no quorum holds the request for a while, and then fails it.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(value = MetadataRequest.Read.class, name = "read"),
  @JsonSubTypes.Type(value = MetadataRequest.ReadTable.class, name = "read_table"),
  @JsonSubTypes.Type(value = MetadataRequest.Write.class, name = "write"),
  @JsonSubTypes.Type(value = MetadataRequest.Poll.class, name = "poll")
})
public sealed interface MetadataRequest {
  /**
   * Asks for the pages at {@code paths}, in that order. A linearizable read also brings the
   * controller up to date for all later requests.
   */
  record Read(List<String> paths, boolean linearizable) implements MetadataRequest {}

  /** Asks for all pages of {@code table}, linearizably. */
  record ReadTable(String table) implements MetadataRequest {}

  /** Asks to apply all {@code writes}, or none if a version differs. */
  record Write(List<PageWrite> writes) implements MetadataRequest {}

  /**
   * Asks for each table's changes after a transaction ID, and waits for one up to {@link
   * #MAX_WAIT_MS}. The IDs are valid on every controller.
   */
  record Poll(Map<String, Long> zxidsByTable) implements MetadataRequest {
    public static final long MAX_WAIT_MS = 500;

    /** Precedes every state of a table, even the empty one. */
    public static final long INITIAL_ZXID = -1;
  }
}
