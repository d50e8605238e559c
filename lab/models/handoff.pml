/*
 * One job's custody among three zones, their workers and the sink.
 *
 * A zone's log is one atomic step here; restart.pml is about what makes it so. The network needs no
 * variable: whatever could once be sent can be delivered at any later time, any number of times, or
 * not yet. That is every loss, repeat and ordering. Timeouts fire at any time. Workers are never
 * told to stop, so each becomes a zombie. Deliveries that change nothing are left out, so that the
 * search ends where nothing more can happen, and there everything must have settled.
 *
 * `check` takes each rule out in turn, and shows that the model then fails.
 */

#include "promise.h"

#ifndef MOVES
#define MOVES 2
#endif
#ifndef STEPS
#define STEPS 2
#endif
#ifndef REASSIGNS
#define REASSIGNS 1
#endif
#define ZONES 3
/* Room for a Create, three records a move, the Reassigns and one that should not exist. */
#define RECORDS (2 + 3 * MOVES + REASSIGNS)
#define NONE 0

mtype = { Create, Seal, Admit, Abort, Return, Reassign };
mtype = { /* rules */
  ReceiverDecides, LastingVerdicts, SeparateTransfers, SettleOnce, PinnedEpoch, WaitForSink,
  ConfirmedCheckpoints, FenceBeforeDone, Reservation, CommitBeforeSigning, EpochCheck, StepCheck
};
hidden byte /* promises */
  OneChain, OneHolder, OneRunner, StaleRejected, PaidOnce, DoneMeansFenced, MovedOnce, Settles;

/* A record's number stands for its hash. The fields after `previous` are state kept about it. */
typedef Record {
  mtype type;
  byte zone;
  byte peer;
  byte epoch;
  byte previous;
  byte checkpoint; /* how many steps the state stored with it includes */
  byte verdict;    /* Seal: the receiver's stored answer */
  bit unsettled;   /* Seal: the sender still awaits the verdict */
  bit answered;    /* Seal: the client has heard the outcome */
  bit started;     /* opening record: its worker has been told to run */
  byte confirmed;  /* opening record: its worker's last confirmed step */
}

Record record[RECORDS + 1];
byte records;
byte held[ZONES]; /* the opening record of the epoch that a zone may run */
byte moves, reassigns;
byte head, lastStep;  /* the sink */
byte paid[STEPS + 1]; /* its ledger: how often each step was paid */
hidden byte k;

#define opens(r) (record[r].type != Seal && record[r].type != Abort && r != NONE)
#define endedAtSink(e) (record[head].epoch > e || (record[head].epoch == e && !opens(head)))

inline append(newType, newZone, newPeer, newEpoch, before, steps) {
  for (k : 1 .. records) { promise(OneChain, record[k].previous != before) }
  records++;
  record[records].type = newType;
  record[records].zone = newZone;
  record[records].peer = newPeer;
  record[records].epoch = newEpoch;
  record[records].previous = before;
  record[records].checkpoint = steps
}

inline hold(holder) {
  for (k : 0 .. ZONES - 1) { promise(OneHolder, k == holder || held[k] == NONE) }
  held[holder] = records
}

inline seal(z, to, steps) {
  moves++;
  append(Seal, z, to, record[held[z]].epoch, held[z], steps);
  record[records].unsettled = 1;
  held[z] = NONE
}

#define stateOf(r) (record[r].confirmed + (without(ConfirmedCheckpoints) && record[r].confirmed < STEPS))

#define me _pid
#define mayMove (held[me] != NONE && moves < MOVES)
#define left ((me + 1) % ZONES)
#define right ((me + 2) % ZONES)

active [ZONES] proctype Zone() {
  end: do
  /* R8. By symmetry, zone 0 wins the race to reserve the id. */
  :: d_step { records == me && (me == 0 || without(Reservation)) ->
       append(Create, me, 0, 1, NONE, 0); hold(me) }

  /* R7: seal with the state that the worker gave, or with the stored one if it did not answer. */
  :: d_step { mayMove && record[held[me]].started -> seal(me, left, stateOf(held[me])) }
  :: d_step { mayMove && record[held[me]].started -> seal(me, right, stateOf(held[me])) }
  :: d_step { mayMove -> seal(me, left, record[held[me]].checkpoint) }
  :: d_step { mayMove -> seal(me, right, record[held[me]].checkpoint) }

  /* R7: the worker seems dead. */
  :: d_step { held[me] != NONE && record[held[me]].started && reassigns < REASSIGNS ->
       reassigns++;
       append(Reassign, me, 0, record[held[me]].epoch + 1, held[me], record[held[me]].checkpoint);
       hold(me) }
  od
}

#undef me
#define r (_pid - ZONES + 1)
#define it record[r]
#define exists (r <= records)
#define undecided (exists && it.type == Seal && it.verdict == NONE)
#define sealOf record[it.previous]
#define nextStep (it.confirmed + 1)
#define writing (exists && it.started && it.confirmed < STEPS)

/* Everything that can follow from record r once it is committed. */
active [RECORDS] proctype Consequences() {
  end: do
  /* R2: an envelope arrives, or else a reclaim or an envelope that policy refuses. */
  :: d_step { undecided ->
       append(Admit, it.peer, it.zone, it.epoch + 1, r, it.checkpoint);
       it.verdict = records; hold(it.peer) }
  :: d_step { undecided ->
       append(Abort, it.peer, it.zone, it.epoch, r, it.checkpoint);
       it.verdict = records }

  :: d_step { without(LastingVerdicts) && exists && it.verdict != NONE && !it.unsettled ->
       it.verdict = NONE }
  /* A signed Abort gets out, and a change of leader then drops it from the log. */
  :: d_step { without(CommitBeforeSigning) && undecided ->
       append(Abort, it.peer, it.zone, it.epoch, r, it.checkpoint) }
  :: d_step { without(ReceiverDecides) && exists && it.unsettled ->
       it.unsettled = 0;
       append(Return, it.zone, it.peer, it.epoch + 1, r, it.checkpoint); hold(it.zone) }

  /* A verdict reaches the sender. */
  :: d_step { exists && it.type == Admit && sealOf.unsettled ->
       if :: without(SeparateTransfers) -> held[it.peer] = NONE :: else fi;
       sealOf.unsettled = 0 }
  :: d_step { exists && it.type == Abort && (sealOf.unsettled || without(SettleOnce)) ->
       sealOf.unsettled = 0;
       append(Return, it.peer, it.zone, it.epoch + 1, r, it.checkpoint); hold(it.peer) }

  /* R6: the client hears the outcome. */
  :: d_step { exists && it.type == Seal && !it.unsettled && !it.answered &&
       (endedAtSink(it.epoch) || without(FenceBeforeDone)) ->
       it.answered = 1;
       for (k : 1 .. records) {
         promise(DoneMeansFenced, !(head == k && opens(k) && record[k].epoch <= it.epoch))
       }
       skip }

  /* R4: the client repeats the request that made this Seal. */
  :: d_step { exists && it.type == Seal && held[it.zone] != NONE &&
       (record[held[it.zone]].epoch == it.epoch || without(PinnedEpoch)) ->
       promise(MovedOnce, false) }

  /* An advance reaches the sink. */
  :: d_step { exists && it.previous == head -> head = r }

  /* R5: the sink's answer reaches the zone, whose worker replays up to the last step. */
  :: d_step { exists && opens(r) && !it.started && (head == r || without(WaitForSink)) ->
       promise(OneRunner, !opens(head) || record[head].epoch >= it.epoch);
       it.started = 1;
       it.confirmed = max(it.checkpoint, lastStep) }

  /* The worker's write reaches the sink... */
  :: d_step { writing && (head == r || without(EpochCheck)) &&
       (nextStep == lastStep + 1 || without(StepCheck)) ->
       promise(StaleRejected, !endedAtSink(it.epoch));
       lastStep = nextStep;
       paid[lastStep]++;
       promise(PaidOnce, paid[lastStep] == 1) }
  /* ...and the answer to it, or to a repeat of it, reaches the worker. */
  :: d_step { writing && head == r && nextStep == lastStep -> it.confirmed++ }
  od
}

active proctype Quiet() {
  timeout;
  d_step {
    promise(Settles, head == records && opens(head) && held[record[head].zone] == head);
    for (k : 1 .. STEPS) { promise(Settles, paid[k] == 1) }
    for (k : 1 .. records) { promise(Settles, record[k].type != Seal || record[k].answered) }
    skip
  }
}
