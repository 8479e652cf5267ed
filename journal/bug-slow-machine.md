# K45, O7, K53, K54: Time bounds that were not repeated or not tried

Models testing the time bounds reported these. Nothing was changed for them.

| Lead | Result |
| --- | --- |
| One slow machine (K45): exporters that keep their connection once waited 8.3 s | Not repeated. In one run at 110,000 events/s, with 60% of one zone's CPU taken for 30 s, the longest wait was 3.4 s. Closing the connection with each 429 should shorten it, but would add a handshake to every refusal of a saturated node. |
| A node that runs for 40 ms in every 700 kept 1 to 3 partitions for 11 to 26 s (O7) | Not tried. |
| After a power loss in all zones, ingest nodes pass `/readyz` 5 to 7 s before they ack | Not tried. They answer a retryable 503, and no other node could serve. Waiting for writers would also keep every node unready while only some partitions have lost their log cluster. |
| Large bodies add their decoding to the bound (K53); 3 of 800,000 attempts got no answer (K54) | Not tried. |
| A query node stayed demoted for 48 s (K58) | Not tried. A recurring fault doubles the term, and a connection can stay slow after packet loss (`bug-lossy-leader-zone.md`). |
