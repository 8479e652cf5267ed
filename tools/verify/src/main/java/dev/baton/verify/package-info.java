/**
 * The black-box history checker. It knows a cluster only through the public API: {@code probe}
 * records what clients send and receive, {@code history} holds that record, {@code api} reads what
 * the cluster stored, and {@code check} compares them with the five promises.
 */
package dev.baton.verify;
