// R14: what a shard that may have been restored waits for before it pays.
//
// One job has one step to pay. At the backup it runs on worker 0 of zone A. A may give it to its
// worker 1, or seal it to zone B, whose worker is 2. Then every replica of the shard restarts, on
// its own data or on the backup. Any message may be lost, and any worker may die, or be dropped by
// its zone and run on. B may relay for A, and stands for every relay, so it keeps no mark by that.
//
// A holder keeps the mark with the highest position. At worst, every mark that the restored shard
// gives is higher than every one that it lost. A worker's report is not older than the restart.
#include "checker.h"

BOUND(WIDE, 0);  // 1: worker 2 has marks and faults too, like the others

RULE(OwnZone);        // a zone's workers are paid only once that zone has testified in person
RULE(AsksWorkers);    // a zone testifies only once it has heard again from each worker that it lists
RULE(WorkersMarks);   // it keeps and shows its workers' marks
RULE(RelaysMarks);    // and those of replies that a peer relayed
RULE(RecordsFirst);   // and first brings the records that the shard has not confirmed
RULE(Database);       // nothing is paid until the database has been compared
RULE(Grace);          // nor, for a while, until every other zone has testified
RULE(GraceEnds);      // but only for a while
RULE(NoEarlyMark);    // a zone and its workers get no mark until it has testified in person
RULE(NoRelayedMark);  // nor does a relay get one for a zone that has not testified
RULE(OnlyWithMark);   // a reply that has no mark confirms no record
RULE(HoldsArrivals);  // no Admit is taken until its sender has testified, if only through a relay

CASE(PaysWithAZoneDead);
CASE(RepeatsWhenNobodyCanKnow);
CASE(LeavesAZoneThatOnlyRelays);

constexpr int A = 0, B = 1, kWorkers = 3, kNobody = 3;
constexpr int zoneOf(int worker) { return worker == 2 ? B : A; }

// Marks, by position.
enum : u8 { kInBackup, kAfterBackup, kAfterRestore };

enum : u8 { kSilent, kThroughRelay, kInPerson };

struct Worker {
  u8 newer;  // it was given a mark after the backup
  u8 mark, dead, dropped, reported;
};

struct Zone {
  u8 newer;  // it was given such a mark, by anyone, before it testified
  u8 own, ofWorkers, ofRelays;
  u8 testified;
};

struct State {
  Worker worker[kWorkers];
  Zone zone[2];
  u8 heir;       // the worker of the second epoch, once A has logged its record
  u8 confirmed;  // A will not send that record again
  u8 offered;    // the shard has answered A about it since the restart
  u8 open;       // at the shard: whose epoch can pay
  u8 paid, paidBefore;
  u8 databaseNewer, databaseCompared;
  u8 restarted, restored, halted, graceOver, deadB;
};

void show(State& s, u8 mark) { s.halted |= s.restored && mark == kAfterBackup; }

void hear(u8& held, u8 mark) { held = std::max(held, mark); }

bool decided(const State& s) { return !s.restarted && (s.paid || s.open); }

bool mayPay(const State& s, int z) {
  return !s.restarted ||
         ((!OwnZone || s.zone[z].testified == kInPerson) && (!Database || s.databaseCompared) &&
          (!Grace || s.graceOver || s.zone[1 - z].testified == kInPerson));
}

bool getsMark(const State& s, int z) {
  return !s.restarted || !NoEarlyMark || s.zone[z].testified == kInPerson;
}

bool getsRelayedMark(const State& s) {
  return getsMark(s, B) && (!s.restarted || !NoRelayedMark || s.zone[A].testified);
}

// The mark on a reply to the zone or one of its workers.
u8 markFor(const State& s, int z) {
  if (!s.restarted) return decided(s) ? kAfterBackup : kInBackup;
  return s.restored && getsMark(s, z) ? kAfterRestore : kInBackup;
}

void call(State& s, int z) {
  show(s, s.zone[z].own);
  hear(s.zone[z].own, markFor(s, z));
  s.zone[z].newer |= decided(s);
}

void relay(State& s) {
  show(s, s.zone[B].own);
  if (RelaysMarks && getsRelayedMark(s)) hear(s.zone[A].ofRelays, markFor(s, B));
  s.zone[A].newer |= decided(s);
}

void testify(State& s, int z, u8 how) {
  Zone& it = s.zone[z];
  for (u8 mark : {it.own, it.ofWorkers, it.ofRelays}) show(s, mark);
  hear(it.testified, how);
}

void pay(State& s, int w) {
  show(s, s.worker[w].mark);
  if (s.halted) return;
  s.paid = 1;
  if (s.restarted && s.deadB) PaysWithAZoneDead = true;
  if (s.zone[A].testified == kThroughRelay) LeavesAZoneThatOnlyRelays = true;
  if (!s.paidBefore) return;
  for (int z : {zoneOf(w), zoneOf(s.paidBefore - 1)}) {
    promise("ZoneHeeded", !s.zone[z].newer);
    for (int other = 0; other < kWorkers; other++) {
      const Worker& it = s.worker[other];
      promise("WorkersHeeded", zoneOf(other) != z || it.dropped || !it.newer);
    }
  }
  promise("DatabaseHeeded", !s.databaseNewer);
  promise("OthersHeeded", s.graceOver || !s.zone[1 - zoneOf(w)].newer);
  promise("EndedEpochUnpaid", s.paidBefore == w + 1 || w != 0);
  RepeatsWhenNobodyCanKnow = true;
}

void worker(const State& s, int w, Actions<State>& go) {
  const Worker& it = s.worker[w];
  int z = zoneOf(w);
  if (!it.dead && s.open == w && !s.paid && mayPay(s, z))
    go.act({"worker %d writes the step", w}, [&](State& t) { pay(t, w); });
  if (z == B && !WIDE) return;
  if (!it.dropped) {
    auto drop = [&](State& t) { t.worker[w].dropped = 1; };
    it.dead ? go.act({"worker %d is dropped", w}, drop) : go.fault({"worker %d is dropped", w}, drop);
  }
  if (it.dead) return;
  go.fault({"worker %d dies", w}, [&](State& t) { t.worker[w].dead = 1; });
  go.fault({"worker %d calls the shard", w}, [&](State& t) {
    show(t, it.mark);
    hear(t.worker[w].mark, markFor(s, z));
    t.worker[w].newer |= decided(s);
  });
  if (!(z == B && s.deadB)) {
    if (s.restarted)
      go.fault({"worker %d hears its zone", w},
               [&](State& t) { hear(t.worker[w].mark, s.zone[z].own); });
    go.act({"worker %d reports to its zone", w}, [&](State& t) {
      t.worker[w].reported = s.restarted;
      t.zone[z].newer |= it.newer && !s.zone[z].testified;
      if (WorkersMarks && it.mark > s.zone[z].own) hear(t.zone[z].ofWorkers, it.mark);
    });
  }
}

void zone(const State& s, int z, Actions<State>& go) {
  if (z == B && s.deadB) return;
  go.fault({"zone %c calls the shard", 'A' + z}, [&](State& t) { call(t, z); });
  bool mayRelay = z == A && !s.deadB;
  if (mayRelay) go.fault({"B relays a call, and the reply"}, relay);
  bool ready = s.restarted && !(RecordsFirst && z == A && s.heir && !s.confirmed && !s.offered);
  for (int w = 0; w < kWorkers; w++)
    ready &= !AsksWorkers || zoneOf(w) != z || s.worker[w].reported || s.worker[w].dropped;
  if (!ready) return;
  go.act({"zone %c testifies", 'A' + z}, [&](State& t) { testify(t, z, kInPerson); });
  if (mayRelay)
    go.fault({"zone A testifies through B"}, [&](State& t) { testify(t, A, kThroughRelay); });
}

// The shard takes A's record, and B's Admit too if it follows and may be taken.
void take(State& s) {
  bool held = zoneOf(s.heir) == B && s.restarted && HoldsArrivals && !s.zone[A].testified;
  s.open = held ? kNobody : s.heir;
}

// Another restore would lose a confirmed record unnoticed, if no mark covered it.
void answer(State& s, bool hasMark) {
  s.offered = s.restarted;
  s.confirmed = hasMark || !OnlyWithMark;
  promise("ConfirmedIsMarked", hasMark || !s.confirmed);
}

void record(const State& s, Actions<State>& go) {
  for (int heir = 1; heir < kWorkers && !s.heir; heir++)
    go.fault({"A gives the job to worker %d", heir}, [&](State& t) { t.heir = heir; });
  if (!s.heir) return;
  if (!s.confirmed)
    go.act({"A brings the record"}, [&](State& t) { take(t), answer(t, getsMark(s, A)), call(t, A); });
  if (s.deadB) return;
  go.fault({"B brings the record, and A hears nothing"}, take);
  if (!s.confirmed)
    go.fault({"B relays the record, and the reply"},
             [&](State& t) { take(t), answer(t, getsRelayedMark(s)), relay(t); });
}

void actions(const State& s, Actions<State>& go) {
  if (s.halted) return;
  for (int w = 0; w < kWorkers; w++) worker(s, w, go);
  for (int z : {A, B}) zone(s, z, go);
  record(s, go);
  go.fault({"zone B dies"}, [](State& t) { t.deadB = 1; });
  if (s.restarted) {
    if (GraceEnds) go.act({"the grace ends"}, [](State& t) { t.graceOver = 1; });
    go.act({"the database is compared"}, [](State& t) {
      show(t, t.databaseNewer ? kAfterBackup : kInBackup);
      t.databaseCompared = 1;
    });
    return;
  }
  if (s.paid) go.fault({"the database is fed"}, [](State& t) { t.databaseNewer = 1; });
  go.fault({"the shard restarts"}, [](State& t) { t.restarted = 1; });
  go.fault({"the shard is restored"}, [](State& t) {
    t.restarted = t.restored = 1;
    t.paidBefore = t.paid ? t.open + 1 : 0;
    t.paid = t.open = 0;
  });
}

// Forgets what can no longer matter, which leaves far fewer states.
void tidy(State& s) {
  promise("NoFalseHalt", !s.halted || s.restored);
  if (s.halted || (s.restored && s.paid)) s = State{.restarted = 1, .restored = 1, .halted = 1};
  if (s.confirmed) s.offered = 0;
  bool lostNothing = s.restarted && !s.paidBefore;
  if (lostNothing) s.restored = s.databaseNewer = 0;
  for (int w = 0; w < kWorkers; w++) {
    Worker& it = s.worker[w];
    bool heard = s.zone[zoneOf(w)].testified == kInPerson;
    if (it.dropped || heard) it.reported = 0;
    if (it.dead || heard || lostNothing) it.mark = kInBackup;
    if (it.dropped && (it.dead || heard)) it.newer = 0;
    if (lostNothing) it.newer = 0;
  }
  for (Zone& it : s.zone) {
    if (lostNothing) it.newer = 0;
    if (lostNothing || it.testified == kInPerson) it.own = it.ofWorkers = it.ofRelays = kInBackup;
  }
}

// Zone A's workers can pay, whatever has become of zone B.
bool goal(const State& s) { return s.halted || mayPay(s, A); }

int main(int count, char** arguments) {
  readArguments(count, arguments);
  State first{};
  first.worker[2].dropped = !WIDE;
  Search<State>().run(first);
}
