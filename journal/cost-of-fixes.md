# What the fixes since d2bc3f6c cost together

Several fixes add work to the path of an event, so the builds took turns on one otherwise idle machine of 32 cores:

```sh
bin/baton bench --workload fleet --rate 100000 --duration 30 --no-switch
```

| Candidate | Its CPU per event, µs | d2bc3f6c in the same series | Ratio of the medians |
| --- | --- | --- | --- |
| 286bedd8 | 40.0, 39.5, 40.2 | 45.2, 39.0, 38.5 | 1.03 |
| 66d97335 | 40.6, 41.8, 39.8 | 39.1, 35.6, 36.2 | 1.12 |
| ea9afa1a | 56.8, 61.6, 46.3 | 54.9, 47.7, 47.3 | 1.19 |

The first difference lies within the range of d2bc3f6c's own runs; the second does not. By its medians, query nodes take 1.9 µs more, controllers 1.1,
ingest nodes 0.9, log servers 0.4 and job nodes 0.4. The third series had a busy host: in each of its first four runs the virtual CPUs waited for 327 to 692 s,
and longest in the candidate's. Its last pair, with 39 and 55 s, gave 0.98.

No single fix was measured. The peak rate was not measured. Each bug's file has what its fix costs in availability.
