package dev.baton.node;

/**
 * What the controller compares between the nodes of one role.
 *
 * @param coreCount the node's capacity
 * @param latencyMs how long most of its unfinished work has waited, or its round trip to the
 *     fastest other zone if that is longer
 */
public record NodeLoad(int coreCount, long latencyMs) {}
