# sdks-2: The console's charts of metrics were wrong

**Found by** a model testing stock SDKs. With four hosts that export once a minute, `RATE_SUM` was drawn as 120 for 40, and `SUM` of a gauge as 500 for 2,000.

**Cause.** A bucket was 1/60 of the range, 5 s by default, so it had one export of one series.

**Fix.** For `SUM` and `RATE_SUM`, the console searches for one data point with the column, and then uses buckets of whole minutes.

**Cost.** One search every 30 s for each such chart. An export interval that does not divide a minute still needs a longer range, or the API's `granularity`.

**Test.** `CustomerConsoleIT`.
