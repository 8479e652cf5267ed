# Full links were treated as faults (history-2, history-3, history-4, K52)

Found by a model testing the main job under load, with a rate limit on each zone. A surge, a zone's
return or an evacuation's backlog started takeovers and evacuations among healthy nodes.

## Causes

Byte counts for each connection showed these.

- Nothing bounded the bytes in flight, so megabytes queued before every probe and append.
- The third copy lags on a full link. Readers in its zone then read from another zone, which took
  about a third of the link and kept it full. The original report had missed this.
- Catch-up reads and replica copies took over half of the link. Repair took about a tenth.
- Only lack of CPU deferred a remedy.

## Fix and cost

`ForwardingWindow` bounds the queue, `FullLinkDetector` withholds the evidence, and `TransferPacer`
makes transfers yield. See [the manual](../docs/saturation.md#full-links). While links are full,
redundancy returns more slowly, readers may be 4 s further behind, and a stalled writer is replaced
after 3 s. Tests: `FullLinkTest`, `ForwardingQueueTest`, `OutlierDetectorTest`.

## Runs

Each cell is one run. The scripts derive their limit from a short sample, so it varies.

| Build | Zone return | Frozen target | Surge |
| --- | --- | --- | --- |
| Before | Hold 2.5 s, 22 takeovers, at a limit 50% higher than below | Hold 4.2 s, over 300 takeovers | 7 takeovers |
| First attempt | Hold 9.2 s, 261 takeovers, 144 evacuations | Hold 3.5 s | |
| Second attempt | Hold 2.6 s, 27 takeovers | | |
| Third attempt | Hold 1.2 s, no takeover | Hold 2.6 s, no takeover | No takeover or evacuation |

## Failed attempts

- The first ignored late pings on a node without idle CPU, and a returning zone exhausts both.
  Pings are now compared with one to the node itself.
- The second left the controller unchanged. Its demotions moved all writers onto two full links.
- The third still had takeovers in 5 of 24 seeds of the simulated evacuation. A standby whose own
  link is full now defers the takeover of a stalled writer.

## Open

- K52: with two undersized log clusters the pings are prompt, so nothing here applies.
- A fault during a lasting overload can break the bound. With 42 Mbit/s, 1.6 times that demand and
  under 20% idle CPU, the second attempt held batches for 8.6 s after a log cluster froze, and for
  over 12 s after a zone froze. That run was not repeated. In the simulation, 1 of 8 seeds replaced
  a frozen node too late.
- A link that drops or schedules packets without delaying pings is not recognized. Only `tbf` and
  BookKeeper were run.
