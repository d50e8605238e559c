// R14: what a shard that may have been restored waits for before it pays.
//
// One job has one step to pay. At the backup it runs on worker 0 of zone A. A may give it to its
// worker 1, or seal it to zone B, whose worker is 2. Then every replica of the shard restarts, on
// its own data or on the backup. "Newer" is a mark that the backup lacks. Any message may be lost,
// and any worker may die, or be dropped by its zone and run on.
#include "checker.h"

RULE(OwnZone);       // a zone's workers are paid only once that zone has testified
RULE(AsksWorkers);   // a zone testifies only once it has heard again from each worker that it lists
RULE(WorkersMarks);  // it keeps and shows its workers' marks
RULE(RelaysMarks);   // and those of replies that a peer relayed
RULE(RecordsFirst);  // and first brings the records that the shard has not confirmed
RULE(Database);      // nothing is paid until the database has been compared
RULE(Grace);         // nor, for a while, until every other zone has testified
RULE(GraceEnds);     // but only for a while

CASE(PaysWithAZoneDead);
CASE(RepeatsWhenNobodyCanKnow);

constexpr int A = 0, B = 1, kWorkers = 3;
constexpr int zoneOf(int worker) { return worker == 2 ? B : A; }

struct Worker {
  u8 newer, dead, dropped, reported;
};

struct Zone {
  u8 newer;  // it has been given such a mark, by anyone, before it testified
  u8 shows;  // and has kept it
  u8 testified;
};

struct State {
  Worker worker[kWorkers];
  Zone zone[2];
  u8 heir;       // the worker of the second epoch, once A has logged its record
  u8 confirmed;  // A will not send that record again
  u8 open;       // at the shard: whose epoch can pay
  u8 paid, paidBefore;
  u8 databaseNewer, databaseCompared;
  u8 restarted, restored, halted, graceOver, deadB;
};

void show(State& s, bool newer) { s.halted |= s.restored && newer; }

bool decided(const State& s) { return !s.restarted && (s.paid || s.open); }

void pay(State& s, int w) {
  show(s, s.worker[w].newer);
  if (s.halted) return;
  s.paid = 1;
  if (s.restarted && s.deadB) PaysWithAZoneDead = true;
  if (!s.paidBefore) return;
  int z = zoneOf(w);
  promise("ZoneHeeded", !s.zone[z].newer);
  promise("DatabaseHeeded", !s.databaseNewer);
  promise("OthersHeeded", s.graceOver || !s.zone[1 - z].newer);
  for (int other = 0; other < kWorkers; other++) {
    const Worker& it = s.worker[other];
    promise("WorkersHeeded", zoneOf(other) != z || it.dropped || !it.newer);
  }
  promise("EndedEpochUnpaid", s.paidBefore == w + 1 || w != 0);
  RepeatsWhenNobodyCanKnow = true;
}

bool mayPay(const State& s, int z) {
  return !s.restarted ||
         ((!OwnZone || s.zone[z].testified) && (!Database || s.databaseCompared) &&
          (!Grace || s.graceOver || s.zone[1 - z].testified));
}

void worker(const State& s, int w, Actions<State>& go) {
  const Worker& it = s.worker[w];
  int z = zoneOf(w);
  if (!it.dropped) {
    auto drop = [&](State& t) { t.worker[w].dropped = 1; };
    it.dead ? go.act({"worker %d is dropped", w}, drop) : go.fault({"worker %d is dropped", w}, drop);
  }
  if (it.dead) return;
  go.fault({"worker %d dies", w}, [&](State& t) { t.worker[w].dead = 1; });
  if (decided(s))
    go.fault({"worker %d hears the shard", w}, [&](State& t) { t.worker[w].newer = 1; });
  if (!(z == B && s.deadB))
    go.act({"worker %d reports to its zone", w}, [&](State& t) {
      t.worker[w].reported = s.restarted;
      t.zone[z].newer |= it.newer && !s.zone[z].testified;
      t.zone[z].shows |= it.newer && WorkersMarks;
    });
  if (s.open == w && !s.paid && !s.halted && mayPay(s, z))
    go.act({"worker %d writes the step", w}, [&](State& t) { pay(t, w); });
}

void zone(const State& s, int z, Actions<State>& go) {
  if (z == B && s.deadB) return;
  if (decided(s))
    go.fault({"zone %c hears the shard", 'A' + z},
             [&](State& t) { t.zone[z].newer = t.zone[z].shows = 1; });
  bool ready = s.restarted && !(RecordsFirst && z == A && s.heir && !s.confirmed);
  for (int w = 0; w < kWorkers; w++)
    ready &= !AsksWorkers || zoneOf(w) != z || s.worker[w].reported || s.worker[w].dropped;
  if (ready)
    go.act({"zone %c testifies", 'A' + z}, [&](State& t) {
      show(t, s.zone[z].shows);
      t.zone[z].testified = 1;
    });
}

void record(const State& s, Actions<State>& go) {
  for (int heir = 1; heir < kWorkers && !s.heir; heir++)
    go.fault({"A gives the job to worker %d", heir}, [&](State& t) { t.heir = heir; });
  if (!s.heir || s.halted) return;
  if (!s.confirmed)
    go.act({"A brings the record"}, [&](State& t) {
      t.open = s.heir, t.confirmed = 1;
      if (!s.restarted) t.zone[A].newer = t.zone[A].shows = 1;
    });
  if (s.deadB) return;
  go.fault({"B brings the record, and A hears nothing"}, [&](State& t) { t.open = s.heir; });
  if (!s.confirmed)
    go.fault({"B relays the record, and the reply"}, [&](State& t) {
      t.open = s.heir, t.confirmed = 1;
      if (!s.restarted) t.zone[A].newer = 1, t.zone[A].shows |= RelaysMarks;
    });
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
      show(t, t.databaseNewer);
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
  if (s.halted) s = State{.restarted = 1, .restored = 1, .halted = 1};
  for (Worker& it : s.worker) {
    if (it.dropped) it.reported = 0;
    if (s.restarted && !s.restored) it.newer = 0;
    if (it.dropped && it.dead) it.newer = 0;
  }
  if (s.restarted && !s.restored) {
    s.databaseNewer = 0;
    for (Zone& it : s.zone) it.newer = it.shows = 0;
  }
}

// Zone A's workers can pay, whatever has become of zone B.
bool goal(const State& s) { return s.halted || mayPay(s, A); }

int main(int count, char** arguments) {
  readArguments(count, arguments);
  Search<State>().run({});
}
