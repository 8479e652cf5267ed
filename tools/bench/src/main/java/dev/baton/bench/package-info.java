/**
 * The load generator and the benchmarks. {@code event} encodes realistic telemetry, {@code
 * workload} decides what is sent to whom, {@code load} sends it in an open loop, {@code remote}
 * spreads the sending over machines, and this package runs a switch under it and verifies the
 * result.
 */
package dev.baton.bench;
