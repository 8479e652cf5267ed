/**
 * The ZooKeeper server that each controller embeds, and the gateway that serves its data.
 *
 * <p>A table is the ZooKeeper node {@code /TABLE}. Each child is a page that holds one entry, or
 * one hash bucket of entries. A page is a {@code StoredFormat} envelope ({@code BTMP}, version 1)
 * around one zstd frame of big-endian entries:
 *
 * <pre>
 * int32 key length | key, UTF-8 | int64 version | int32 value length | value, JSON
 * </pre>
 *
 * <p>A version is a random number that names the commit, so a client that lost its connection can
 * recognize its own commit. Nothing is ephemeral, so a ZooKeeper session can be replaced at any
 * time.
 *
 * <p>ZooKeeper's own version of a node restarts when the node is created again. So each page has
 * one of the 1,024 empty nodes {@code /_generations/N}, chosen by {@code String.hashCode} of its
 * path. Deleting the page raises that node's version, and every write checks it.
 */
package dev.baton.controller.zookeeper;
