# Bugs in ingest and transport

| Found by | Symptom | Cause and fix |
| --- | --- | --- |
| Property test against the generated OTLP classes | Span events had a sample rate that their span lacked | A resource's `SampleRate` stayed in the decoder until the first event ended. The rate is now scoped like any attribute. |
| Writing the small-heap test | 64 MiB of invalid UTF-8 would have been 192 MiB in the builder and in every reader | Each invalid byte becomes a three-byte U+FFFD, and sizes were checked only at the end of an event. The builder's real size is now checked after each MiB of text. |
| Fleet run that exhausted direct memory | An RPC connection stayed open and sent nothing | Netty only logs an error from a queued task. A failed flush now closes the connection. |
| Review after that run | A client that never reads could hold any amount of memory in responses | Unread responses now have a budget, and the oldest are disconnected. |
| Overload with slow log servers | One environment's burst delayed another by 2 s | See [ingest-admission.md](ingest-admission.md). |
| Fault run with 200 ingest processes | The forwarding connections never finished their handshakes | See [transport.md](transport.md). |
| Fuzzing with 1,500 seeds; 100 had passed | An acked event made its export page unreadable for Jackson | A nested value was stored with an unpaired surrogate escape in a name. Such escapes now become U+FFFD, as in top-level strings. |
| Review, then a test with a decoder that takes 5 s | A large, compressible request got 503 at every attempt | Its block was small, so it had 4.5 s, its own encoding included. Time running in the large lane now extends the timeout, by at most 30 s so that a resend stays in the deduplication window. Giving it the 20 s timeout would have let a stalled partition hold it that long. |
| Variants of sample bodies | `NaN` and `Infinity` failed a whole batch | Python's JSON encoder writes them. They are now accepted as field values. |
| Review | A stalled partition held a block over 4 MiB for 20 s | It had a longer timeout for its transfer. It now has the same 4.5 s, so a 64 MiB incompressible request needs an estimated 1 Gbit/s to the log. |
| Review against the OTLP specification | A gRPC call with a stalled body got HTTP 408, which clients do not retry | Transport errors ignored the content type. They now carry a gRPC status. |
| The independent check | A restarted node took 8 s to ack | See [ingest-cold-start.md](ingest-cold-start.md). |

One failure was in a test. The Java SDK's delta counter summed to 561 of 609 after a writer was killed,
while its spans and logs were complete. The test exported every 50 ms, and the SDK's export timeout
defaults to that interval. It logged timeouts, and collected again while an export was still held; we
infer that it overwrote points that it reuses. With a 30 s timeout the same assertion passes.
An engineer who had not made the change read `PeriodicMetricReader` 1.68: the timeout does default to the
interval, and the reader stops waiting when it expires.
