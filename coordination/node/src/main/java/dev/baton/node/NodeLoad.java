package dev.baton.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.baton.common.Feature;

/**
 * What the controller compares between the nodes of one role.
 *
 * @param coreCount the node's capacity
 * @param latencyMs how long most of its unfinished work has waited, or its round trip to the
 *     fastest other zone if that is longer
 * @param isLinkFull load has filled its network, which explains the latency. Never set before
 *     {@link Feature#FULL_LINK_REPORTS}.
 */
public record NodeLoad(
    int coreCount,
    long latencyMs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean isLinkFull) {
  public NodeLoad(int coreCount, long latencyMs) {
    this(coreCount, latencyMs, false);
  }
}
