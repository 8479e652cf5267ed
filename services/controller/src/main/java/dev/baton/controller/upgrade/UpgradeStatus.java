package dev.baton.controller.upgrade;

import java.util.List;

/**
 * The progress of an upgrade.
 *
 * @param supportedLevel the highest level of the controller that answers
 * @param blockedBy the nodes and users' consumers that last ran an older release
 */
public record UpgradeStatus(int featureLevel, int supportedLevel, List<String> blockedBy) {}
