/**
 * The default log engine. A segment is one BookKeeper ledger with three copies in three zones and
 * an ack quorum of two. Replication and ledger recovery are BookKeeper's own; Baton adds placement,
 * storage, trimming, and the checks that keep a restarted bookie from forgetting a fence or denying
 * an entry.
 */
package dev.baton.bookkeeper;
