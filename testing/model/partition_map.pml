/*
 * An environment that changes its partitions: MappedAppender, AppendEndpoint and MapPruner.
 *
 * Version v of the map assigns one batch to owner[v]. Senders repeat that batch, each time with any
 * map that was ever published. A writer may fail at any time, and lose whatever it has not
 * confirmed. Its confirmed state stays behind as a deposed writer that still answers lookups.
 */
#ifndef VERSION_COUNT
#define VERSION_COUNT 3
#endif
#ifndef SENDER_COUNT
#define SENDER_COUNT 2
#endif
#define PARTITION_COUNT 3
#define NONE 255
#define senderIndex (_pid - PARTITION_COUNT - 1)

/* What a writer has accepted, confirmed, or left behind. A fence refuses all lower versions. */
typedef Prefix {
  bool hasBatch;
  byte fence
}
Prefix accepted[PARTITION_COUNT], confirmed[PARTITION_COUNT], deposed[PARTITION_COUNT];
/* The writer that will answer a sender's lookup once its fence is confirmed, or NONE. */
byte askedWriter[SENDER_COUNT] = NONE;

byte owner[VERSION_COUNT];
byte latestVersion;
/* The published map lists the versions from this one on. */
byte oldestVersion;
/* The batch has left its deduplication window, so clients no longer repeat it. */
bool isExpired;

#define storedCount (confirmed[0].hasBatch + confirmed[1].hasBatch + confirmed[2].hasBatch)
#define isBatchPending(p) (accepted[p].hasBatch && !confirmed[p].hasBatch)

#ifdef BROKEN_IGNORE_UNCONFIRMED_BATCH
#define lacksBatch(p) (!confirmed[p].hasBatch)
#else
#define lacksBatch(p) (!accepted[p].hasBatch)
#endif

#ifdef BROKEN_ANSWER_BEFORE_CONFIRMATION
#define isFenced(p, v) (accepted[p].fence >= v)
#else
#define isFenced(p, v) (confirmed[p].fence >= v)
#endif

#ifdef BROKEN_ACCEPT_STALE_VERSION
#define acceptsVersion(p, v) true
#else
#define acceptsVersion(p, v) (v >= accepted[p].fence)
#endif

#ifdef BROKEN_PRUNE_WITHOUT_FENCE
#define isPrunable(v) true
#else
#define isPrunable(v) (confirmed[owner[v]].fence > v)
#endif

/* A coordinator whose map lacks the batch's partition finds a higher fence on one that it has. */
inline checkStaleMapIsDetected(p) {
  index = 0;
  do
  :: owner[index] == p -> break
  :: else ->
    assert(confirmed[owner[index]].fence > index);
    index++
  od;
  index = 0
}

active [PARTITION_COUNT] proctype writer() {
  byte index;
end:
  do
  :: d_step {
    confirmed[_pid].fence < accepted[_pid].fence -> confirmed[_pid].fence++
  }
  :: d_step {
    isBatchPending(_pid) ->
    confirmed[_pid].hasBatch = true;
    assert(storedCount == 1); /* NoDuplicate */
    checkStaleMapIsDetected(_pid)
  }
  :: d_step { /* A takeover or an evacuation. */
    deposed[_pid].hasBatch = confirmed[_pid].hasBatch;
    deposed[_pid].fence = confirmed[_pid].fence;
#ifdef BROKEN_FENCE_ONLY_IN_MEMORY
    confirmed[_pid].fence = 0;
#endif
    accepted[_pid].hasBatch = confirmed[_pid].hasBatch;
    accepted[_pid].fence = confirmed[_pid].fence;
    for (index : 0 .. SENDER_COUNT - 1) {
      askedWriter[index] = (askedWriter[index] == _pid -> NONE : askedWriter[index])
    }
    index = 0
  }
  od
}

inline raiseFence(p, v) {
  accepted[p].fence = (accepted[p].fence < v -> v : accepted[p].fence)
}

active proctype controller() {
end:
  do
  :: atomic {
    latestVersion < VERSION_COUNT - 1 ->
    latestVersion++;
    if
    :: owner[latestVersion] = 0
    :: owner[latestVersion] = 1
    :: latestVersion > 1 -> owner[latestVersion] = 2
    fi
  }
  :: d_step { oldestVersion < latestVersion -> raiseFence(owner[oldestVersion], latestVersion) }
  :: d_step { /* One deduplication window after its fence, a version leaves the map. */
    oldestVersion < latestVersion && isPrunable(oldestVersion) &&
      !isBatchPending(owner[oldestVersion]) -> /* A window of log time drains the queue. */
    isExpired = isExpired || confirmed[owner[oldestVersion]].hasBatch;
    oldestVersion++
  }
  od
}

active [SENDER_COUNT] proctype sender() {
  bool isSending;
  byte version, asked;
end:
  do
  :: atomic {
    !isSending ->
    isSending = true;
    select(version : 0 .. latestVersion);
#ifdef BROKEN_ASK_ONLY_PREVIOUS_OWNER
    asked = (version > 0 -> version - 1 : 0)
#else
    asked = (oldestVersion < version -> oldestVersion : version)
#endif
  }
  :: d_step { isSending && asked < version && owner[asked] == owner[version] -> asked++ }
  :: d_step {
    isSending && owner[asked] != owner[version] && lacksBatch(owner[asked]) ->
    raiseFence(owner[asked], version);
    askedWriter[senderIndex] = owner[asked]
  }
  :: d_step { /* A former owner, or its deposed writer, answers that it lacks the batch. */
    isSending && owner[asked] != owner[version] &&
      ((askedWriter[senderIndex] != NONE && isFenced(owner[asked], version)) ||
       (deposed[owner[asked]].fence >= version && !deposed[owner[asked]].hasBatch)) ->
    askedWriter[senderIndex] = NONE;
    asked++
  }
  :: d_step {
    isSending && asked == version && !isExpired &&
      !accepted[owner[version]].hasBatch && acceptsVersion(owner[version], version) ->
    accepted[owner[version]].hasBatch = true
  }
  :: d_step { /* An ack, a refusal, a timeout or a crash. */
    isSending -> isSending = false; version = 0; asked = 0; askedWriter[senderIndex] = NONE
  }
  od
}
