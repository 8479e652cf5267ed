/**
 * Spreads a load over machines. Each generator connects to the coordinator, and the two exchange,
 * in this order: the plan, "ready", "start", "stop" and the result. The messages are data only.
 */
package dev.baton.bench.remote;
