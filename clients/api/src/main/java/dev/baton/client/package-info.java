/** A client of the public HTTP API. It shares no code with the server's request handling. */
package dev.baton.client;
