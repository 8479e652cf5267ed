package dev.baton.log.read;

import dev.baton.common.EventLoop;
import dev.baton.log.route.RouteStore;
import dev.baton.log.segment.SegmentStores;

/** What the readers of one process share. They all run on {@code loop}. */
public record ReaderContext(
    EventLoop loop,
    SegmentStores stores,
    RouteStore routes,
    TailSource tails,
    RetainedRecordSource retainedRecords,
    ReadScheduler scheduler,
    ReadAheadBudget readAheadBudget,
    LargeBatchBudget largeBatchBudget) {}
