/**
 * Runs tests against clusters of real processes. {@link dev.baton.testing.harness.ProcessCluster}
 * is the entry point.
 */
package dev.baton.testing.harness;
