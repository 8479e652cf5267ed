/*
 * The fence of the Kafka engine: ChainAppender and ChainReader.
 *
 * Segments share one log. The writer of segment 0 pipelines its records, and two nodes fence it.
 * Segment 1 stands for a successor or a competitor, whose records and claims only take up offsets.
 * Whatever was sent may be stored any number of times, in any order, or never, and its sender may
 * learn the offset of any copy.
 */
#ifndef LOG_SIZE
#define LOG_SIZE 7
#endif
#ifndef RECORD_COUNT
#define RECORD_COUNT 3
#endif

/* A stored record is the index of one of segment 0's chain, or one of these. Offset 0 holds OPEN, index 0. */
#define CLAIM 100
#define OTHER_SEGMENT_CLAIM 101
#define UNKNOWN 255

#ifdef BROKEN_UNCONDITIONAL_CLAIM
#define isSeenByFence(offset) true
#else
#define isSeenByFence(offset) (stored[offset] != OTHER_SEGMENT_CLAIM)
#endif

byte stored[LOG_SIZE];
byte logEnd = 1;
byte carriedConfirmedOffset[RECORD_COUNT + 1]; /* by index */
byte sentCount, ackedCount, ackedOffset;
bool isClaimSent;
byte fencedLastOffset = UNKNOWN;

inline checkNoLoss() {
  assert(fencedLastOffset == UNKNOWN || ackedOffset <= fencedLastOffset)
}

/* Readers take every record of the segment up to a confirmed one, so those must be 1, 2, 3, ... */
inline checkStatelessRead(lastOffset) {
  index = 0;
  for (cursor : 1 .. lastOffset) {
    if
    :: stored[cursor] != OTHER_SEGMENT_CLAIM -> index++; assert(stored[cursor] == index)
    :: else
    fi
  }
}

active proctype Broker() {
  byte index;
end:
  do
  :: atomic {
       logEnd < LOG_SIZE ->
       if
       :: sentCount > 0 -> select(index : 1 .. sentCount); stored[logEnd] = index; index = 0
       :: isClaimSent -> stored[logEnd] = CLAIM
       :: stored[logEnd] = OTHER_SEGMENT_CLAIM
       fi;
       logEnd++
     }
  od
}

active proctype Writer() {
  byte offset, cursor, index;
  bool isBroken;
end:
  do
  :: d_step {
       !isBroken && sentCount < RECORD_COUNT ->
       sentCount++;
       carriedConfirmedOffset[sentCount] = ackedOffset
     }
  :: atomic {
       !isBroken && ackedCount < sentCount ->
       select(offset : 0 .. logEnd - 1);
       if
       :: stored[offset] == ackedCount + 1 ->
          isBroken = offset < ackedOffset;
#ifndef BROKEN_ACK_WITHOUT_READING_GAP
          for (cursor : ackedOffset + 1 .. offset - 1) {
            isBroken = isBroken || stored[cursor] != OTHER_SEGMENT_CLAIM
          }
#endif
          if
          :: !isBroken -> ackedCount++; ackedOffset = offset; checkNoLoss(); checkStatelessRead(offset)
          :: else
          fi
       :: else
       fi;
       offset = 0; cursor = 0; index = 0
     }
  od
}

active [2] proctype Fencer() {
  byte claimOffset, lastValid, cursor, index;
  bool isSealed;
  isClaimSent = true;
end:
  atomic {
    select(claimOffset : 1 .. LOG_SIZE - 1);
    if
    :: claimOffset < logEnd && stored[claimOffset] == CLAIM
    :: else -> claimOffset = 0; goto end
    fi;
    /* Start at the confirmed record that the writer's last stored record names. */
    for (cursor : 0 .. claimOffset - 1) {
#ifdef BROKEN_TRUST_LAST_RECORD
      lastValid = (stored[cursor] < CLAIM -> cursor : lastValid)
#else
      lastValid = (stored[cursor] < CLAIM -> carriedConfirmedOffset[stored[cursor]] : lastValid)
#endif
    }
    for (cursor : lastValid + 1 .. claimOffset - 1) {
      if
      :: !isSealed && isSeenByFence(cursor) ->
         if
         :: stored[cursor] == stored[lastValid] + 1 -> lastValid = cursor
#ifdef BROKEN_SKIP_EARLIER_CLAIMS
         :: stored[cursor] == CLAIM
#endif
         :: else -> isSealed = true
         fi
      :: else
      fi
    }
    assert(fencedLastOffset == UNKNOWN || fencedLastOffset == lastValid); /* FencesAgree */
    fencedLastOffset = lastValid;
    checkNoLoss();
    checkStatelessRead(lastValid);
    claimOffset = 0; lastValid = 0; cursor = 0; index = 0; isSealed = false
  }
}
