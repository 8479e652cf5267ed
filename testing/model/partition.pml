/*
 * Handoff, takeover, evacuation, abort and rollback of one partition.
 *
 * Each step is one atomic action of the log cluster, the metadata store, a writer or the
 * controller. Any step may be delayed for ever, so crashes, pauses, lost messages and stale
 * routes need no steps of their own. A takeover may start at any time, whether or not the
 * writer is alive. Clients may send any batch to any writer, any number of times.
 * A log cluster that fails and returns is one whose steps are delayed. A writer may evacuate at
 * any time, whether or not its cluster has failed.
 *
 * Each BROKEN_ macro removes one safeguard; testing/model/check requires a violation for each.
 *
 * The largest value of every bound at once needs over 16 GB, so the check runs these combinations:
 * BOUNDS: -DWRITER_COUNT=2 -DEVACUATION_COUNT=2
 * BOUNDS: -DEVACUATION_COUNT=0
 * BOUNDS: -DHANDOFF_COUNT=1
 */

#ifndef WRITER_COUNT
#define WRITER_COUNT 3   /* the first writer, and those that arrive by takeover or by a move */
#endif
#ifndef HANDOFF_COUNT
#define HANDOFF_COUNT 2  /* attempts to move to another log cluster, evacuations included */
#endif
#ifndef EVACUATION_COUNT
#define EVACUATION_COUNT 1
#endif
#ifndef BATCH_COUNT
#define BATCH_COUNT 2    /* 1 or 2 */
#endif

#define SEGMENT_COUNT (WRITER_COUNT + HANDOFF_COUNT)  /* writer w starts in segment w */
#define NONE 255
#define BLUE 0
#define GREEN 1

/* ---------- The log clusters ---------- */

typedef Segment {
  bit cluster;
  bit fenced;
  bit evacuated;
  byte batches[BATCH_COUNT];  /* batch 1 or 2; sets of batches are bit masks */
  byte batch_count;
  byte marker = NONE;         /* the successor that the record after the batches names */
  byte stored_count;          /* records that are durable; the others are in flight */
  byte reported_count;        /* records that the writer has confirmed, and so reports to readers */
  byte end = NONE;            /* what the route records once it shows the segment sealed */
  byte next = NONE
};
Segment segments[SEGMENT_COUNT];

#define sent_count(s) (segments[s].batch_count + (segments[s].marker != NONE))
#define has_stored_marker(s) (segments[s].stored_count > segments[s].batch_count)

#define MIN(a, b) ((a) < (b) -> (a) : (b))

#ifdef BROKEN_TRUST_FENCED_END
#define open_end(s) (segments[s].fenced -> segments[s].stored_count : segments[s].reported_count)
#else
#define open_end(s) segments[s].reported_count
#endif
#define known_end(s) (segments[s].end == NONE -> open_end(s) : segments[s].end)

/* ---------- The metadata store ---------- */

/* next_epoch never decreases, so equal values imply equal versions. */
typedef Route { byte current; byte pending = NONE; byte next_epoch };
Route route;

#define has_route(copy) \
  (route.current == copy.current && route.pending == copy.pending && route.next_epoch == copy.next_epoch)
#define is_last_segment(s) (route.current == s && route.pending == NONE)
#define is_changing_cluster \
  (route.pending != NONE && segments[route.pending].cluster != segments[route.current].cluster)

inline seal_in_route(sealed, sealed_end, successor_segment) {
  assert(segments[sealed].end == NONE);  /* SealedForGood */
  segments[sealed].end = sealed_end;
  segments[sealed].next = successor_segment;
  route.current = successor_segment;
  route.pending = NONE
}

mtype:goal = { COMPLETE, ABORT, ROLL_BACK };
mtype:goal switch_goal = COMPLETE;
byte switch_version;
bit has_seen_goal;            /* the controller has read a route that meets the goal */
byte final_cluster = NONE;    /* where the partition must stay while the switch shows finished */
byte seen_cluster;
byte handoff_count;
byte evacuation_count;

/* ---------- The properties ---------- */

byte acked;                   /* set of batches */
byte sent;
byte acked_before[3];         /* by batch: the set acked before its first send */
byte delivered[BATCH_COUNT];  /* what the fastest possible reader has read */
byte delivered_count;
byte visited = 1;             /* the set of segments that it has entered */

hidden byte cursor, offset, read_count, read_set, read_path, read_batch, read_end;

/*
 * Reads the whole partition as PartitionReader does, after every step that can change the result.
 * A slower reader, or one with an older route, sees a prefix of the same records, markers and ends.
 */
inline check_properties() {
  cursor = 0; read_count = 0; read_set = 0; read_path = 0;
  do
  :: read_path = read_path | (1 << cursor);
     offset = 0;
     read_end = MIN(known_end(cursor), segments[cursor].stored_count);
     do
     :: offset < read_end && offset < segments[cursor].batch_count ->
        read_batch = segments[cursor].batches[offset];
        assert((read_set & read_batch) == 0);  /* NoDuplicate */
        assert((acked_before[read_batch] & ~read_set) == 0);  /* AckOrder */
        assert(read_count >= delivered_count || delivered[read_count] == read_batch);  /* StablePrefix */
        delivered[read_count] = read_batch;
        read_set = read_set | read_batch;
        read_count++; offset++
     :: else -> break
     od;
     assert(segments[cursor].end == NONE || segments[cursor].end == segments[cursor].stored_count ||
       (segments[cursor].evacuated && segments[cursor].end < segments[cursor].stored_count));  /* FinalEnd */
     /* The route keeps the successor, or else no takeover could continue. */
     assert(!has_stored_marker(cursor) || segments[cursor].evacuated ||
       segments[cursor].marker == (segments[cursor].end == NONE -> route.pending : segments[cursor].next));  /* MarkerObeyed */
     if
     :: read_end > segments[cursor].batch_count -> cursor = segments[cursor].marker
     :: read_end <= segments[cursor].batch_count && segments[cursor].end != NONE -> cursor = segments[cursor].next
     :: else -> break
     fi
  od;
  assert((acked & ~read_set) == 0);  /* NoLoss */
  assert(read_count >= delivered_count && (visited & ~read_path) == 0);  /* StablePrefix */
  assert(final_cluster == NONE || evacuation_count > 0 || final_cluster == segments[cursor].cluster);  /* NothingMovesWhenFinished */
  delivered_count = read_count;
  visited = read_path
}

/* ---------- Writers: PartitionWriter, Handoff, Takeover and Evacuation ---------- */

mtype:phase = { UNBORN, FENCING, FENCING_SUCCESSOR, RECOVERED, RECEIVING, WRITING, SEALING, EVACUATING, STOPPED };
mtype:move = { IDLE, CREATED, PREPARED, MARKED, CONFIRMED };

typedef Writer {
  mtype:phase state = UNBORN;
  byte segment;
  byte accepted;              /* the deduplication state, unconfirmed batches included */
  mtype:move move_state = IDLE;
  byte predecessor;           /* the two segments of the move in progress */
  byte successor;
  byte destination;           /* the segment of the evacuation in progress */
  byte guard_version;
  Route base;                 /* the route that it read last */
  byte fenced_end;
  byte fenced_successor_end = NONE
};
Writer writers[WRITER_COUNT];

#define self writers[w]
#define own segments[self.segment]
#define is_remote_move (self.successor < WRITER_COUNT)

#ifdef BROKEN_ACK_BEFORE_FSYNC
#define confirmable_count sent_count(self.segment)
#else
#define confirmable_count own.stored_count
#endif

#ifdef BROKEN_NO_GUARD
#define guards_hold true
#else
#define guards_hold (is_remote_move || self.guard_version == switch_version)
#endif

#ifdef BROKEN_UNCONDITIONAL_TAKEOVER
#define may_replace_route true
#else
#define may_replace_route has_route(self.base)
#endif

#ifdef BROKEN_TAKEOVER_IGNORES_MARKER
#define must_obey_marker false
#else
#define must_obey_marker has_stored_marker(self.base.current)
#endif

#ifdef BROKEN_CREATION_ALWAYS_OVERLAPS_FENCE
#define is_created_during_fence true
#else
#define is_created_during_fence \
  (self.base.pending == NONE || segments[self.base.pending].cluster == segments[self.base.current].cluster)
#endif

#ifdef BROKEN_EVENTS_BEFORE_MARKER
#define may_continue (own.reported_count == own.batch_count)
#else
#define may_continue (own.reported_count == own.batch_count && has_stored_marker(self.segment))
#endif

#ifdef BROKEN_CONFIRM_AFTER_STOP
#define may_confirm (self.state == WRITING || self.state == SEALING || self.state == EVACUATING)
#else
#define may_confirm (self.state == WRITING || self.state == SEALING)
#endif

#ifdef BROKEN_EVACUATE_AFTER_MARKER
#define may_evacuate (self.state == WRITING || self.state == SEALING || own.marker != NONE)
#else
#define may_evacuate (self.state == WRITING || self.state == SEALING)
#endif

#ifdef BROKEN_UNCONDITIONAL_EVACUATION
#define may_record_evacuation true
#else
#define may_record_evacuation (route.current == self.segment)
#endif

inline accept_batch(batch) {
  if
  :: (sent & batch) == 0 -> sent = sent | batch; acked_before[batch] = acked
  :: else
  fi;
  self.accepted = self.accepted | batch;
  own.batches[own.batch_count] = batch;
  own.batch_count++
}

inline fence_segment(fenced_segment, result) {
#ifndef BROKEN_NO_FENCE
  segments[fenced_segment].fenced = true;
#endif
  result = segments[fenced_segment].stored_count
}

/* Variables that are no longer read are cleared, which merges equivalent states. */
inline finish_move() {
  self.move_state = IDLE;
  self.predecessor = 0; self.successor = 0; self.guard_version = 0; self.base.next_epoch = 0
}

inline finish_takeover(next_state) {
  self.state = next_state;
  self.base.current = 0; self.base.pending = NONE; self.base.next_epoch = 0;
  self.fenced_end = 0; self.fenced_successor_end = NONE
}

inline create_successor(created, target) {
  self.move_state = CREATED;
  self.predecessor = self.segment;
  self.successor = created;
  self.base.next_epoch = route.next_epoch;
  segments[created].cluster = target
}

inline create_unless_created(last_fenced) {
  segments[w].cluster = (is_created_during_fence -> segments[w].cluster : segments[last_fenced].cluster);
  assert(segments[w].cluster == segments[last_fenced].cluster)  /* TakeoverKeepsCluster */
}

byte born_count = 1;

proctype run_writer(byte w) {
end:
  do
  /* Appends. A confirmation may arrive after the fence. */
  :: d_step { self.state == WRITING && (self.accepted & 1) == 0 -> accept_batch(1) }
  :: d_step { self.state == WRITING && (self.accepted & 2) == 0 && BATCH_COUNT > 1 && sent != 0 -> accept_batch(2) }
  :: d_step {
       may_confirm &&
         own.reported_count < own.batch_count && own.reported_count < confirmable_count ->
       acked = acked | own.batches[own.reported_count];
       own.reported_count++;
       check_properties()
     }

  /* Handoff, step 1: on a controller's command, or for another node on the same cluster. */
  :: d_step {
       self.state == WRITING && self.move_state == IDLE && is_last_segment(self.segment) &&
         handoff_count < HANDOFF_COUNT && final_cluster == NONE &&
         switch_goal == (own.cluster == BLUE -> COMPLETE : ROLL_BACK) ->
       create_successor(WRITER_COUNT + handoff_count, 1 - own.cluster);
       self.guard_version = switch_version;
       handoff_count++
     }
  :: d_step {
       self.state == WRITING && self.move_state == IDLE && born_count < WRITER_COUNT ->
       create_successor(born_count, own.cluster);
       writers[born_count].state = RECEIVING;
       born_count++
     }
  :: d_step {
       self.move_state == CREATED ->
       if
       :: is_last_segment(self.predecessor) && route.next_epoch == self.base.next_epoch && guards_hold ->
          route.pending = self.successor;
          route.next_epoch++;
          self.move_state = PREPARED
       :: else -> finish_move()
       fi
     }

  /* Step 2: drop a successor that is not writable, or send the marker. */
  :: d_step {
       self.move_state == PREPARED && !is_remote_move ->
       route.pending = (route.pending == self.successor -> NONE : route.pending);
       finish_move()
     }
  :: d_step {
       self.move_state == PREPARED && self.state == WRITING && self.predecessor == self.segment ->
       own.marker = self.successor;
       self.state = SEALING;
       self.move_state = MARKED
     }

  /* Step 3: the successor's writer takes batches, and records the end afterwards. */
  :: d_step {
       self.move_state == MARKED && may_continue ->
       own.reported_count++;
       if
       :: is_remote_move ->
          writers[self.successor].state = WRITING;
          writers[self.successor].accepted = self.accepted;
          writers[self.successor].move_state = CONFIRMED;
          writers[self.successor].predecessor = self.segment;
          writers[self.successor].successor = self.successor;
          self.state = STOPPED;
          finish_move()
       :: else ->
#ifdef BROKEN_NO_DEDUPLICATION_ACROSS_EPOCHS
          self.accepted = 0;
#endif
          self.segment = self.successor;
          self.state = WRITING;
          self.move_state = CONFIRMED
       fi
     }
  :: d_step {
       self.move_state == CONFIRMED ->
       if
       :: route.pending == self.successor ->
          seal_in_route(self.predecessor, sent_count(self.predecessor), self.successor)
       :: else
       fi;
       finish_move();
       check_properties()
     }

  /*
   * Evacuation: fix the end at what is confirmed, and then record it without the old cluster. A
   * marker in flight no longer counts, and a move that has not sent one may still change the route.
   */
  :: d_step {
       may_evacuate && self.move_state != CONFIRMED && handoff_count < HANDOFF_COUNT &&
         evacuation_count < EVACUATION_COUNT ->
       self.destination = WRITER_COUNT + handoff_count;
       handoff_count++;
       evacuation_count++;
       self.state = EVACUATING;
       self.fenced_end = own.reported_count;
       if
       :: self.move_state == MARKED -> finish_move()
       :: else
       fi
     }
  :: d_step {
       self.state == EVACUATING && may_record_evacuation ->
       for (offset : self.fenced_end .. own.batch_count - 1) {
         self.accepted = self.accepted & ~own.batches[offset]
       }
       own.evacuated = true;
       segments[self.destination].cluster = 1 - own.cluster;
       seal_in_route(self.segment, self.fenced_end, self.destination);
       route.next_epoch++;
       self.segment = self.destination;
       self.fenced_end = 0; self.destination = 0;
       self.state = WRITING;
       check_properties()
     }

  /*
   * Takeover: read the route, fence, obey a marker, and replace the route that was read. The new
   * segment is created at once, unless its cluster depends on whether the fence finds a marker.
   */
  :: d_step {
       self.state == UNBORN && born_count == w ->
       born_count++;
       self.base.current = route.current;
       self.base.pending = route.pending;
       self.base.next_epoch = route.next_epoch;
       segments[w].cluster = (is_created_during_fence -> segments[route.current].cluster : 0);
       self.state = FENCING
     }
  :: d_step {
       self.state == FENCING ->
       fence_segment(self.base.current, self.fenced_end);
       if
       :: !must_obey_marker -> self.state = RECOVERED
       :: must_obey_marker && segments[self.base.current].marker == self.base.pending ->
          self.state = FENCING_SUCCESSOR
       :: else -> finish_takeover(STOPPED)
       fi
     }
  :: d_step {
       self.state == FENCING_SUCCESSOR ->
       fence_segment(self.base.pending, self.fenced_successor_end);
       if
       :: has_stored_marker(self.base.pending) -> finish_takeover(STOPPED)
       :: else -> self.state = RECOVERED
       fi
     }
  :: d_step { self.state == RECOVERED && !may_replace_route -> finish_takeover(STOPPED) }
  :: d_step {
       self.state == RECOVERED && may_replace_route ->
       if
       :: self.fenced_successor_end == NONE ->
          create_unless_created(self.base.current);
          seal_in_route(self.base.current, self.fenced_end, w)
       :: else ->
          create_unless_created(self.base.pending);
          seal_in_route(self.base.current, self.fenced_end, self.base.pending);
          seal_in_route(self.base.pending, self.fenced_successor_end, w)
       fi;
       route.next_epoch++;
       check_properties();
       /* The replay finds what a reader finds, and a resend of any of it is acked at once. */
       self.accepted = read_set;
       acked = acked | read_set;
       finish_takeover(WRITING)
     }
  od
}

/* A record in flight may become durable at any time before the fence, also after a crash. */
proctype run_segment(byte s) {
end:
  do
  :: d_step {
       !segments[s].fenced && segments[s].stored_count < sent_count(s) ->
       segments[s].stored_count++;
       check_properties()
     }
  od
}

/* ---------- The operator and the controller: Switch and SwitchRun ---------- */

#ifdef BROKEN_FINISH_WHILE_PENDING
#define is_settled true
#else
#define is_settled (!is_changing_cluster)
#endif

inline set_goal(new_goal) {
  switch_goal = new_goal;
  switch_version++;
  has_seen_goal = false; seen_cluster = 0; final_cluster = NONE
}

proctype run_controller() {
  bit has_rolled_back;
end:
  do
  :: d_step { switch_goal != ABORT && final_cluster == NONE -> set_goal(ABORT) }
  :: d_step { !has_rolled_back -> has_rolled_back = true; set_goal(ROLL_BACK) }

  /* It reads the route, and later records the result unless the switch has changed meanwhile. */
  :: d_step {
       !has_seen_goal && is_settled &&
         (switch_goal == ABORT || segments[route.current].cluster == (switch_goal == COMPLETE)) ->
       has_seen_goal = true;
       seen_cluster = segments[route.current].cluster
     }
  :: d_step {
       has_seen_goal && final_cluster == NONE ->
       final_cluster = seen_cluster;
       switch_version++;
       check_properties()
     }
#ifdef BROKEN_CONTROLLER_DROPS_PENDING
  :: d_step { switch_goal == ABORT && route.pending != NONE -> route.pending = NONE; check_properties() }
#endif
  od
}

init {
  byte index;
  atomic {
    writers[0].state = WRITING;
    for (index : 0 .. WRITER_COUNT - 1) { writers[index].segment = index; run run_writer(index) }
    for (index : 0 .. SEGMENT_COUNT - 1) { run run_segment(index) }
    run run_controller()
  }
}
