package dev.baton.jobs;

import java.util.List;

/**
 * The operator's settings for triggers and SLOs.
 *
 * @param webhookAllow addresses and CIDR ranges that recipients may use although they are not
 *     public
 */
public record JobSettings(List<String> webhookAllow) {}
