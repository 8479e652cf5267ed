package dev.baton.transport.rpc;

/** What TCP's retransmissions show about the link to one endpoint. */
public enum PacketLoss {
  /** The transport cannot see retransmissions. */
  UNMEASURED,
  /** No recent reply waited for a retransmission. This includes a peer that is dead or cut off. */
  NONE,
  /** A recent reply waited for a retransmission. */
  OCCASIONAL,
  /** About a third or more of the recent replies did. Lack of CPU does not cause this. */
  HEAVY
}
