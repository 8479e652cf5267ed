/**
 * Calls between nodes. A client keeps one connection per target and method, so that small calls
 * never wait behind another method's bulk data.
 *
 * <p>A frame is a 32-bit payload length, a type byte, a 32-bit call ID and the payload; integers
 * are big-endian. A connection opens with three handshake frames:
 *
 * <ol>
 *   <li>Client: the protocol version byte, a nonce and the method name.
 *   <li>Server: a nonce, and its HMAC-SHA256 of the first frame and that nonce under the cluster
 *       secret.
 *   <li>Client: its own HMAC of the same bytes. Requests follow at once.
 * </ol>
 *
 * <p>While a server receives or handles a request it sends keep-alive frames, by which the client
 * tells a slow call from a dead connection.
 */
package dev.baton.transport.rpc;
