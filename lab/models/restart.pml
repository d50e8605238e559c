/*
 * Raft, with replicas that restart on a good, an empty or an old disk, under rule R11.
 *
 * A request and its answer are one step, and the asker never forgets an answer, so a vote or an
 * acknowledgement can outlive the disk of the replica that gave it. A leader sends entries before
 * its own disk has them, as MicroRaft's does.
 *
 * Way 1's first round is here at its weakest: it happens just before the second, and its answers
 * are thrown away. What remains of it is that the asker begins again if a replica restarts between
 * the start of the second round and its own answer.
 *
 * `check` takes each rule out in turn, and shows that the model then fails.
 */

#include "promise.h"

#ifndef N
#define N 3
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
/* Which replicas may restart, and which may campaign: a bit for each. */
#ifndef SHAKY
#define SHAKY 31
#endif
#ifndef AMBITIOUS
#define AMBITIOUS 31
#endif
#define MAJORITY (N / 2 + 1)

mtype = { Leader, Candidate, Follower };
mtype = { /* rules */
  Waiting, WithheldAcks, AskAll, TwoRounds, AnswerUnsynced, FreshEntry, FloorTerm, SpentVote,
  FloorForVotes, FloorForCampaigns, AskAgain
};
hidden byte /* promises */ OneLeaderPerTerm, CommitsSurvive, CanElect;

typedef Disk {
  byte term;
  bit voted;
  byte length;
  byte log[ENTRIES + 1]; /* each entry's term, from index 1 */
}

typedef Replica {
  Disk disk;
  mtype role = Follower;
  byte votes;
  byte match[N]; /* a leader's count for each replica; its own is what it has synced */
  bit waiting;
  byte floor;    /* a position; 0 once the log has reached it */
  bit lost;      /* it has lost data, and its log has not reached a floor since */
  byte asked;    /* way 1: who has answered, and the highest answers */
  byte seenTerm;
  byte seenPosition;
  byte stale[N]; /* way 2: how long each leader's log was when this replica started */
}

Replica replica[N];
Disk backup;    /* an old copy of one disk, if BACKUP_OF says whose */
bit begun;
byte restarts;
byte termsLed;  /* for the checks: a bit for each term, */
Disk committed; /* and the longest committed log, with the term that committed it */
hidden byte k, n, other, possible;

/* Positions compare by (term, index). */
#define position(i, index) (replica[i].disk.log[index] * (ENTRIES + 1) + (index))
#define last(i) position(i, replica[i].disk.length)
#define bitOf(i) (1 << (i))
#define count(f) (f(0) + f(1) + f(2) + (N > 3 -> f(3 % N) + f(4 % N) : 0))
#define asking(i) (replica[i].waiting || (replica[i].floor > 0 && !without(AskAgain)))

#define me (_pid / N)
#define you (_pid % N)
#define self replica[me]
#define peer replica[you]

#define hasVoted(j) (self.votes >> (j) & 1)
#define hasAnswered(j) (self.asked >> (j) & 1)
#define hasLost(j) replica[j].lost
#define hasLastEntry(j) (self.match[j] == self.disk.length)
#define hasEntryN(j) (self.match[j] >= n)
#define wouldVote(j) (last(other) >= last(j) && last(other) >= replica[j].floor)

inline copy(source, target) {
  target.term = source.term; target.voted = source.voted; target.length = source.length;
  for (k : 1 .. ENTRIES) { target.log[k] = source.log[k] }
}

inline truncate(who, keep) {
  replica[who].disk.length = keep;
  for (k : 1 .. ENTRIES) { if :: k > keep -> replica[who].disk.log[k] = 0 :: else fi }
}

inline stepDown(who) {
  replica[who].role = Follower; replica[who].votes = 0;
  for (k : 0 .. N - 1) { replica[who].match[k] = 0; replica[k].stale[who] = 0 }
}

inline adopt(whom, newTerm) {
  if
  :: replica[whom].disk.term < newTerm ->
     replica[whom].disk.term = newTerm; replica[whom].disk.voted = 0; stepDown(whom)
  :: else
  fi
}

inline campaign() {
  adopt(me, self.disk.term + 1);
  self.role = Candidate; self.disk.voted = 1; self.votes = bitOf(me)
}

inline checkLeaders() {
  for (other : 0 .. N - 1) {
    for (k : 1 .. committed.length) {
      promise(CommitsSurvive, replica[other].role != Leader ||
        replica[other].disk.term < committed.term || replica[other].disk.log[k] == committed.log[k])
    }
  }
}

inline commit() {
  for (n : 1 .. self.disk.length) {
    if
    :: self.disk.log[n] == self.disk.term && count(hasEntryN) >= MAJORITY ->
       for (k : 1 .. n) {
         promise(CommitsSurvive, k > committed.length || committed.log[k] == self.disk.log[k]);
         committed.log[k] = self.disk.log[k]
       }
       if :: n > committed.length -> committed.length = n; committed.term = self.disk.term :: else fi
    :: else
    fi
  }
  checkLeaders()
}

inline beginAgain(who) {
  replica[who].asked = 0; replica[who].seenTerm = 0; replica[who].seenPosition = 0
}

inline noteProgress(whom) {
  if
  :: !replica[whom].waiting && last(whom) >= replica[whom].floor ->
     replica[whom].floor = 0; replica[whom].lost = 0; beginAgain(whom)
  :: else
  fi
}

inline takeFloor(taker, floorTerm, floorPosition) {
  if
  :: replica[taker].disk.term <= floorTerm && !without(FloorTerm) ->
     adopt(taker, floorTerm);
     if :: !without(SpentVote) -> replica[taker].disk.voted = 1 :: else fi
  :: else
  fi;
  replica[taker].floor = floorPosition; replica[taker].waiting = 0; beginAgain(taker);
  for (k : 0 .. N - 1) { replica[taker].stale[k] = 0 }
  noteProgress(taker)
}

inline start() {
  restarts++; stepDown(me); beginAgain(me);
  self.floor = 0; self.waiting = !without(Waiting);
  for (other : 0 .. N - 1) {
    self.stale[other] = (replica[other].role == Leader -> replica[other].disk.length : 0);
    if
    :: !(replica[other].asked & bitOf(me)) && !without(TwoRounds) -> beginAgain(other)
    :: else
    fi
  }
}

#define alone (me == you)
#define mayRestart (alone && begun && (SHAKY & bitOf(me)) && restarts < RESTARTS)
#define mayLoseData (mayRestart && (self.lost || count(hasLost) < N - MAJORITY))
#define answer (without(AnswerUnsynced) && peer.role == Leader -> position(you, peer.match[you]) : last(you))

/* One process for each ordered pair of replicas. Those that pair a replica with itself act alone. */
active [N * N] proctype Pair() {
  end: do
  /* By symmetry, replica 0 campaigns first. */
  :: d_step { alone && (me == 0 || begun) && (AMBITIOUS & bitOf(me)) &&
       !self.waiting && self.disk.term < TERMS && self.role != Leader &&
       (self.floor == 0 || without(FloorForCampaigns)) ->
       begun = 1; campaign(); skip }

  :: d_step { self.role == Candidate && !peer.waiting && last(me) >= last(you) &&
       (last(me) >= peer.floor || without(FloorForVotes)) &&
       (peer.disk.term < self.disk.term || (peer.disk.term == self.disk.term && !peer.disk.voted)) ->
       adopt(you, self.disk.term); peer.disk.voted = 1; self.votes = self.votes | bitOf(you);
       if
       :: count(hasVoted) >= MAJORITY ->
          promise(OneLeaderPerTerm, !(termsLed & bitOf(self.disk.term)));
          termsLed = termsLed | bitOf(self.disk.term);
          self.role = Leader; self.votes = 0; self.match[me] = self.disk.length;
          checkLeaders()
       :: else
       fi; skip }

  :: d_step { alone && self.role == Leader && self.disk.length < ENTRIES ->
       self.disk.length++; self.disk.log[self.disk.length] = self.disk.term }
  :: d_step { alone && self.role == Leader && self.match[me] < self.disk.length ->
       self.match[me]++; commit(); skip }

  /* A leader sends the first entry that a follower lacks, or learns that it has them all. */
  :: d_step { !alone && self.role == Leader && peer.disk.term <= self.disk.term &&
       (!peer.waiting || without(WithheldAcks)) ->
       adopt(you, self.disk.term); stepDown(you);
       n = 0;
       do
       :: n < self.disk.length && peer.disk.log[n + 1] == self.disk.log[n + 1] -> n++
       :: else -> break
       od;
       if :: n < self.disk.length -> n++; truncate(you, n); peer.disk.log[n] = self.disk.log[n] :: else fi;
       self.match[you] = max(self.match[you], n);
       noteProgress(you); commit(); skip }

  /* A restart: on its own disk, less what a leader had not synced; on an empty one; on an old one. */
  :: d_step { mayRestart ->
       if :: self.role == Leader -> truncate(me, self.match[me]) :: else fi;
       start(); skip }
  :: d_step { mayLoseData ->
       self.disk.term = 0; self.disk.voted = 0; truncate(me, 0); self.lost = 1; start(); skip }
#ifdef BACKUP_OF
  :: d_step { me == BACKUP_OF && mayRestart && backup.term == 0 -> copy(self.disk, backup); skip }
  :: d_step { me == BACKUP_OF && mayLoseData -> copy(backup, self.disk); self.lost = 1; start(); skip }
#endif

  /* Way 1. */
  :: d_step { !alone && asking(me) && !hasAnswered(you) ->
       self.asked = self.asked | bitOf(you);
       self.seenTerm = max(self.seenTerm, peer.disk.term);
       self.seenPosition = max(self.seenPosition, answer);
       if
       :: count(hasAnswered) == (without(AskAll) -> MAJORITY - 1 : N - 1) ->
          takeFloor(me, self.seenTerm, self.seenPosition)
       :: else
       fi; skip }

  /* Way 2: a leader has committed an entry that it made after the peer started. */
  :: d_step { peer.waiting && self.role == Leader && count(hasLastEntry) >= MAJORITY &&
       self.disk.log[self.disk.length] == self.disk.term &&
       (self.disk.length > peer.stale[me] || without(FreshEntry)) ->
       takeFloor(you, self.disk.term, last(me)); skip }

  /* Unless a replica is still asking, one of them must be able to win an election. */
  :: d_step { _pid == 0 && restarts == RESTARTS ->
       possible = 0;
       for (other : 0 .. N - 1) {
         possible = possible || asking(other) || (replica[other].floor == 0 && count(wouldVote) >= MAJORITY)
       }
       promise(CanElect, possible) }
  od
}
