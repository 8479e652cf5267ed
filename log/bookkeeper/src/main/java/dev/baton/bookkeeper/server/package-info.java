/** The embedded bookie: BookKeeper's server, Baton's guards, and the background tasks. */
package dev.baton.bookkeeper.server;
