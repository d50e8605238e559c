// A1 to A6: a drain sends one job's state ahead of its Seal, as ciphertext, to one receiver.
//
// The job pays on meanwhile, when it is due or an instruction wakes it. The drain may be cancelled,
// the receiver's policy tightened, either leader replaced, the receiver restored from a backup, and
// the sender's jobs taken over. Whatever was once sent can arrive at any later time, often or never.
// The receiver remembers every key and ciphertext that has reached it, whatever it erases.
// handoff.pml and verdicts.cc have the chain and the sink, so a verdict here is simply final.
#include "checker.h"

BOUND(COPIES, 1);
BOUND(SEALS, 1);
BOUND(STEPS, 1);
BOUND(FAULTS, 1);  // of all kinds together
BOUND(LIFE, 2);    // of a copy, in ticks

RULE(ReceiverChecksRules);  // A1: it stores no ciphertext that its policy refuses
RULE(JudgedAgainAtStop);    // A1: a copy is no leave to seal, after a cancel or a new policy
RULE(FreshKey);             // A2: each copy has a key of its own, and none is made from the salt
RULE(SaltStaysBack);        // A2: the salt opens the inbox, so it travels only with the Seal
RULE(KeyAfterCertificate);  // A2: the key waits until the Seal is certified
RULE(KeyOfSealedState);     // A2: and goes only if the Seal names the copy's state
RULE(AckAfterCommit);       // A3: a majority stores the copy before it is acknowledged
RULE(StopAfterAck);         // A3: and only then is the job stopped
RULE(ChecksHash);           // A4: each replica decrypts the copy, and compares it with the Seal
RULE(ChecksAtApply);        // A4: as it applies the Admit, whatever the leader saw
RULE(KeyKeptWithStay);      // A4: the Admit stores the key, since the state is not written again
RULE(RefusedKeyNotLogged);  // A4: an Abort stores none
RULE(AsksForState);         // A5: a receiver that lacks the copy says so, and gets the state
RULE(Expires);              // A6: a copy that no Admit claims is erased
RULE(AgeIsLogged);          // A6: by its logged date, which no election renews
RULE(ClaimEndsWait);        // A6: one that is claimed is not

CASE(AdmittedFromCopy);
CASE(AdmittedAfterAsking);
CASE(StateMovedOn);
CASE(LeftoverErased);
CASE(ClaimedUnderNewLeader);
CASE(BackupBroughtCopyBack);
CASE(AbortedForAbsentSender);

constexpr int kMost = 2;
enum : u8 { kNone, kProposed, kCertified };
enum : u8 { kAdmit = 1, kAbort };
enum : u8 { kKey = 1, kState = 2, kReclaim = 4 };

struct Copy {
  u8 step, key, isAcked;
  u8 hasArrived, isInLeader, isStored, isDamaged, wasDropped;
  u8 age, believedAge, outlivedLeader;
};

// `copy` is the one whose key it brings. Copies and Seals are numbered from 1, and 0 means none.
struct Seal {
  u8 phase, step, copy, parcels, isAskedForState, verdict;
};

struct State {
  Copy copy[kMost + 1];
  Seal seal[kMost + 1];
  u8 copies, seals, faults;
  // The sender. `lastCopy` and `hasState` are only in its leader's memory.
  u8 step, openSeal, hasLeft, lastCopy, hasState, isCancelled, heardRefusal, isTakenOver;
  // The receiver. `deciding` is a Seal whose Admit is on its way through the log.
  u8 refuses, deciding, stayCopy, stayHasKey;
  u8 keysSeen, saltSeen;
};

void tidy(State& s) {
  u8 sealedSteps = 0;
  for (const Seal& it : s.seal) sealedSteps |= (it.phase == kCertified) << it.step;
  for (const Copy& it : s.copy) {
    bool isReadable = it.hasArrived && s.keysSeen >> it.key & 1;
    promise("OnlySealsReveal", !isReadable || sealedSteps >> it.step & 1);
    promise("ErasedInTime", it.age <= LIFE);
  }
  promise("OnlySealsOpenInbox", !s.saltSeen || sealedSteps);
  const Copy& used = s.copy[s.stayCopy];
  promise("AdmitHasState", !s.stayCopy || (used.isStored && !used.isDamaged && s.stayHasKey));
}

bool isWaiting(const State& s, int c) {
  return s.copy[c].isStored && (s.stayCopy != c || !ClaimEndsWait);
}

bool mayLeave(const State& s) { return !s.isCancelled && !s.heardRefusal; }

void drop(Copy& it) {
  it.wasDropped = 1;
  it.isStored = it.isDamaged = it.age = it.believedAge = it.outlivedLeader = 0;
}

void stopAndSeal(const State& s, Actions<State>& go) {
  const Copy& last = s.copy[s.lastCopy];
  if (s.seals == SEALS || (s.lastCopy && StopAfterAck && !last.isAcked)) return;
  if (!mayLeave(s) && (JudgedAgainAtStop || !s.lastCopy)) return;
  go.fault({"the sender stops the job at step %d, and proposes a Seal", s.step}, [&](State& t) {
    promise("SealedByRules", mayLeave(s));
    bool hasMovedOn = s.lastCopy && last.step != s.step;
    StateMovedOn |= hasMovedOn;
    u8 copy = hasMovedOn && KeyOfSealedState ? 0 : s.lastCopy;
    t.seal[t.openSeal = ++t.seals] = {.phase = kProposed, .step = s.step, .copy = copy};
    t.lastCopy = 0, t.hasState = 1;
  });
}

void whileRunning(const State& s, Actions<State>& go) {
  if (s.step < STEPS) go.fault({"the job pays"}, [](State& t) { t.step++; });
  if (s.copies < COPIES && !s.lastCopy && mayLeave(s))
    go.fault({"the sender sends step %d ahead", s.step}, [&](State& t) {
      t.lastCopy = ++t.copies;
      t.copy[t.copies] = {.step = s.step, .key = u8(FreshKey ? t.copies : 1)};
    });
  if (s.lastCopy) go.fault({"the sender gives its copy up"}, [](State& t) { t.lastCopy = 0; });
  stopAndSeal(s, go);
}

void whileSealed(const State& s, Actions<State>& go) {
  int n = s.openSeal;
  const Seal& it = s.seal[n];
  u8 parcel = !s.hasState || !mayLeave(s) ? kReclaim : it.copy && !it.isAskedForState ? kKey : kState;
  if (it.phase == kProposed) {
    go.act({"Seal %d is certified", n}, [&](State& t) { t.seal[n].phase = kCertified; });
    if (parcel == kKey && !KeyAfterCertificate)
      go.fault({"the key goes early"}, [&](State& t) { t.keysSeen |= 1 << s.copy[it.copy].key; });
  } else if (!it.verdict) {
    go.act({"the sender sends Seal %d with parcel %d", n, parcel},
           [&](State& t) { t.seal[n].parcels |= parcel; });
  } else {
    go.act({"the sender hears the verdict on Seal %d", n},
           [&](State& t) { t.hasLeft = it.verdict == kAdmit, t.openSeal = t.hasState = 0; });
  }
}

void takeCopy(const State& s, int c, Actions<State>& go) {
  const Copy& it = s.copy[c];
  go.fault({"copy %d arrives", c}, [&](State& t) {
    t.copy[c].hasArrived = 1;
    t.saltSeen |= !SaltStaysBack;
    t.copy[c].isInLeader = !it.isStored && !(s.refuses && ReceiverChecksRules);
    t.copy[c].isAcked |= t.copy[c].isInLeader && !AckAfterCommit;
  });
  if (it.isInLeader)
    go.act({"the receiver stores copy %d", c}, [&](State& t) {
      promise("NothingRefusedIsStored", !s.refuses);
      t.copy[c].isInLeader = 0, t.copy[c].isStored = t.copy[c].isAcked = 1;
    });
  if (Expires && isWaiting(s, c) && it.believedAge >= LIFE)
    go.act({"the receiver erases copy %d", c}, [&](State& t) { drop(t.copy[c]), LeftoverErased = 1; });
}

void tick(const State& s, Actions<State>& go) {
  for (int c = 1; c <= s.copies; c++) {
    if (Expires && isWaiting(s, c) && s.copy[c].believedAge >= LIFE) return;
  }
  go.act({"time passes"}, [&](State& t) {
    for (int c = 1; c <= s.copies; c++) {
      if (isWaiting(s, c)) t.copy[c].age++, t.copy[c].believedAge++;
    }
  });
}

void takeKey(const State& s, int n, State& t) {
  const Seal& seal = s.seal[n];
  const Copy& copy = s.copy[seal.copy];
  t.keysSeen |= 1 << copy.key, t.saltSeen = 1;
  if (seal.verdict || s.deciding) return;
  if (s.refuses) {
    promise("NothingRefusedIsStored", RefusedKeyNotLogged || !copy.isStored);
    t.seal[n].verdict = kAbort;
  } else if (isWaiting(s, seal.copy)) {
    t.deciding = n;
  } else {
    promise("StopsForNoBytes", copy.wasDropped);
    t.seal[n].isAskedForState = AsksForState;
  }
}

void applyAdmit(const State& s, State& t) {
  Seal& seal = t.seal[s.deciding];
  Copy& copy = t.copy[seal.copy];
  t.deciding = 0;
  if (!copy.isStored && ChecksAtApply) return;
  if (ChecksHash && (copy.isDamaged || copy.step != seal.step)) {
    seal.verdict = kAbort;
    return;
  }
  seal.verdict = kAdmit, t.stayCopy = seal.copy, t.stayHasKey = KeyKeptWithStay;
  AdmittedFromCopy = 1, ClaimedUnderNewLeader |= copy.outlivedLeader;
}

void takeSeal(const State& s, int n, Actions<State>& go) {
  const Seal& it = s.seal[n];
  // Progress may rest only on what the sender would still send again.
  bool isResent = s.openSeal == n && s.hasState && mayLeave(s);
  if (it.parcels & kKey) {
    Label label{"Seal %d arrives with the key", n};
    auto take = [&](State& t) { takeKey(s, n, t); };
    isResent && !it.isAskedForState ? go.act(label, take) : go.fault(label, take);
  }
  if (it.verdict || s.deciding) return;
  if (it.parcels & kState)
    go.act({"Seal %d arrives with the state", n}, [&](State& t) {
      t.saltSeen = 1;
      t.seal[n].verdict = s.refuses ? kAbort : kAdmit;
      AdmittedAfterAsking |= it.isAskedForState && !s.refuses;
    });
  if (it.parcels & kReclaim)
    go.act({"a reclaim of Seal %d arrives", n}, [&](State& t) { t.seal[n].verdict = kAbort; });
  if (s.isTakenOver && it.phase == kCertified)
    go.act({"the sender's standby reclaims Seal %d", n},
           [&](State& t) { t.seal[n].verdict = kAbort, AbortedForAbsentSender = 1; });
}

void replaceReceiversLeader(State& t) {
  t.deciding = 0;
  for (Copy& it : t.copy) {
    it.isInLeader = 0, it.outlivedLeader = it.isStored;
    if (!AgeIsLogged) it.believedAge = 0;
  }
}

void faults(const State& s, Actions<State>& go) {
  auto fault = [&](Label label, auto change) {
    go.fault(label, [&](State& t) { t.faults++, change(t); });
  };
  fault({"the drain is cancelled"}, [](State& t) { t.isCancelled = 1; });
  // A sender that is only cut off goes on, and one that is destroyed sends no more.
  fault({"the sender's jobs are taken over"}, [](State& t) { t.isTakenOver = 1; });
  // A restore of the sender loses the same, and a certified Seal comes back from the sink.
  fault({"the sender's leader is replaced"}, [&](State& t) {
    t.lastCopy = t.hasState = 0;
    if (s.seal[s.openSeal].phase == kProposed) t.seal[s.openSeal] = {}, t.openSeal = 0;
  });
  fault({"the receiver's leader is replaced"}, replaceReceiversLeader);
  // A new policy waits for what the old one has judged to be in the log.
  if (!s.deciding && std::ranges::none_of(s.copy, &Copy::isInLeader))
    fault({"the receiver's policy is tightened"}, [](State& t) { t.refuses = 1; });
  for (int c = 1; c <= s.copies && !s.stayCopy; c++) {
    const Copy& it = s.copy[c];
    if (it.isStored) {
      fault({"copy %d is not what was sealed", c}, [&](State& t) { t.copy[c].isDamaged = 1; });
      fault({"the receiver is restored to before copy %d", c},
            [&](State& t) { replaceReceiversLeader(t), drop(t.copy[c]); });
    } else if (it.wasDropped) {
      fault({"the receiver is restored with copy %d", c}, [&](State& t) {
        replaceReceiversLeader(t), BackupBroughtCopyBack = 1;
        t.copy[c].isStored = 1, t.copy[c].age = LIFE, t.copy[c].believedAge = AgeIsLogged * LIFE;
      });
    }
  }
}

void actions(const State& s, Actions<State>& go) {
  if (s.openSeal) whileSealed(s, go);
  else if (!s.hasLeft) whileRunning(s, go);
  if (s.refuses) go.act({"the sender hears of the policy"}, [](State& t) { t.heardRefusal = 1; });
  for (int c = 1; c <= s.copies; c++) takeCopy(s, c, go);
  for (int n = 1; n <= s.seals; n++) takeSeal(s, n, go);
  if (s.deciding) go.act({"the replicas apply the Admit"}, [&](State& t) { applyAdmit(s, t); });
  tick(s, go);
  if (s.faults < FAULTS) faults(s, go);
}

// The job runs at one end, and nothing waits at the other.
bool goal(const State& s) {
  for (int c = 1; c <= s.copies; c++) {
    if (s.copy[c].isInLeader || (s.copy[c].isStored && s.stayCopy != c)) return false;
  }
  return !s.openSeal;
}

int main(int count, char** arguments) {
  readArguments(count, arguments);
  needs(COPIES <= kMost && SEALS <= kMost && STEPS < 8);
  Search<State>().run({});
}
