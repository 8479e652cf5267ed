# A fair conventional pipeline

The first `PipelineBenchmark` stopped at 78,000 events/s, where Baton's fixed costs dominate. It had
one producer, and its own generator built each request twice and parsed it. It now has three
collectors with larger Kafka requests, and takes its load from Baton's generator. It carried
300,000 events/s on 32 vCPUs, with an ack p99 of 297 ms; at 250,000 that was 176 ms.

Tuning, from single runs at 120,000 events/s on 11 vCPUs, in µs per event:

| Change | Result | Kept |
| --- | --- | --- |
| C1 only in the brokers, as in Baton's local log servers | 7.6 to 6.1 | Yes |
| The JVM's inlining limits instead of Baton's | Collectors 14.3 to 12.9, within the noise | Yes |
| LZ4 instead of zstd in ClickHouse | Stores about 10% lower, relative to the unchanged stages | Yes |
| No vertical merges | Stores 33.1 to 34.6 | No |

At 200,000 events/s the pipeline took 73.6, 66.8 and 67.4 µs, and Baton 15.6, 13.3 and 14.8 with the
same seeds (ba18947). The pipeline's best run was 59 µs, at 120,000 events/s.

The preliminary research's sum of parts is 39 to 48 µs. Most of the difference is in the stores:
34 µs against its 17 to 22. Parsing and conversion take 7 µs per replica here, where it estimated
4 to 5, and ClickHouse's merges take most of the rest. A better-tuned pipeline may well exist, so
the manual should be read with both comparisons.
