# Model checking the handoff

The combination of marker, fence and route had only been reasoned about. `testing/model/partition.pml` was written from the
production classes, not from the design, so it includes planned moves between nodes and pipelined appends. Spin found no
violation in 7,730,387 states (26 s), and found one in each of nine variants without a safeguard.
One more run, with 4 writers and 1 batch, found none in 10,850,758 states.

The model later gained the takeover's creation of its segment during the fence: no violation in 7,757,603 states. A tenth
variant, which creates early even while a handoff to another cluster is pending, continues on the wrong cluster.

Two reductions keep the search exhaustive at that size:

- Crashes, pauses and lost messages have no steps. For safety, a process that never runs again is a crashed one, and a route
  update with an unknown outcome is a late one, because `RouteUpdate` repeats until it knows.
- Readers are not processes. After each step that can change the log, the model reads the whole partition and compares the
  result with the previous one. A slower reader sees a prefix of the same immutable records, markers and ends.

Liveness is left to the simulations, which require progress after the faults end.
