// R14: the gate of a shard that has started cold.
//
// One job pays through the workers of two zones, each of which has one. The shard is backed up at
// any moment. Later it starts cold, on its own data or on the backup. Until a backup has resumed,
// the operator may put the true data back. A worker may die, and its mark with it. A zone may stay
// silent, be declared lost or be excused. No zone is restored, but an excused one is no more use.
// The log may fall behind, or be replaced by an empty one.
//
// A holder keeps the mark with the highest position. At worst, every mark that the restored shard
// gives is higher than every one that it lost. marks.cc shows how a mark is judged.
#include "checker.h"

BOUND(STEPS, 2);
BOUND(DATABASE, 0);  // 1: the shard feeds a database
BOUND(LOG, 0);       // 1: it has an off-site log, and releases a payment only once that has it

RULE(AwaitsEveryZone);   // without a log, no time limit ends the wait for a zone
RULE(AwaitsLostZones);   // nor does declaring that zone lost
RULE(AsksWorkers);       // a zone answers only once its worker has reported or died
RULE(AwaitsDatabase);    // the shard resumes only once it has compared itself with its database
RULE(AwaitsLog);         // and with its log
RULE(TimeLimitWithLog);  // with a log, one zone is awaited for only 10 s
RULE(NotesLag);          // unless the data says that the log was behind
RULE(AwaitsEarlierLog);  // beside an empty log, it waits for its operator
RULE(KeepsUnshipped);    // a new log releases nothing that the old one lacked, until it has that
RULE(GivesNoMark);       // until it resumes, it gives no zone a mark
RULE(ShipsNothing);      // and adds nothing to its log or its database

CASE(Halts);
CASE(PaysOnTrueDataAfterAHalt);
CASE(RepeatsWhenNobodyCanKnow);

// Marks, by position.
enum : u8 { kInBackup, kAfterBackup, kAfterRestore };

struct Zone {
  u8 mark, workersMark, workerIsDead;
  u8 workerReported, answered, excused, declaredLost;
};

// The database or the log.
struct Copy {
  u8 mark, steps, compared;
};

struct State {
  Zone zone[2];
  Copy database, log;
  u8 steps, stepsInBackup, trueSteps;
  u8 backedUp, started, restored, shut, halted, everHalted, timeIsUp;
  u8 behind, behindInBackup, replaced, logIsEmpty, released;
};

u8 newestMark(const State& s) {
  if (s.restored) return kAfterRestore;
  return s.backedUp && s.steps > s.stepsInBackup ? kAfterBackup : kInBackup;
}

void hear(u8& held, u8 mark) { held = std::max(held, mark); }

// Returns whether the shard has the mark.
bool show(State& s, u8 mark) {
  s.halted |= mark == (s.restored ? kAfterBackup : kAfterRestore);
  return !s.halted;
}

bool mayResume(const State& s) {
  if (DATABASE && AwaitsDatabase && !s.database.compared) return false;
  if (LOG && AwaitsLog && !s.log.compared) return false;
  if (s.timeIsUp && !AwaitsEveryZone) return true;
  bool logSuffices = LOG && TimeLimitWithLog && !s.logIsEmpty && !(s.behind && NotesLag);
  auto heard = std::ranges::count_if(s.zone, [](const Zone& it) {
    return it.answered || it.excused || (it.declaredLost && !AwaitsLostZones);
  });
  return heard >= (logSuffices && s.timeIsUp ? 1 : 2);
}

// Whether anyone whom the gate promises to hear knows that the backup lacks this step.
bool isKnownLost(const State& s, int step) {
  if (step <= s.database.steps || step <= s.released) return true;
  return (!LOG || s.behindInBackup) && std::ranges::any_of(s.zone, [](const Zone& it) {
    return !it.excused && (it.mark == kAfterBackup || it.workersMark == kAfterBackup);
  });
}

void pay(State& s, Zone& zone) {
  if (!show(s, zone.workersMark)) return;
  s.steps++;
  if (s.restored && s.steps <= s.trueSteps) {
    promise("PaidOnce", !isKnownLost(s, s.steps));
    RepeatsWhenNobodyCanKnow = true;
  }
  PaysOnTrueDataAfterAHalt |= s.everHalted;
  hear(zone.workersMark, newestMark(s));
}

void startCold(State& s) {
  s.started = s.shut = 1;
  s.halted = s.timeIsUp = s.database.compared = s.log.compared = 0;
  for (Zone& it : s.zone) it.workerReported = it.answered = it.excused = 0;
}

void zone(const State& s, int z, Actions<State>& go) {
  const Zone& it = s.zone[z];
  int name = 'A' + z;
  if (!s.shut && !it.workerIsDead && s.steps < STEPS)
    go.act({"%c's worker pays", name}, [&](State& t) { pay(t, t.zone[z]); });
  if (!it.workerIsDead) {
    go.fault({"%c's worker dies", name}, [&](State& t) {
      t.zone[z].workerIsDead = 1, t.zone[z].workersMark = kInBackup;
    });
    go.act({"%c's worker reports", name}, [&](State& t) {
      hear(t.zone[z].mark, it.workersMark), t.zone[z].workerReported = s.shut;
    });
  }
  auto call = [&](State& t) {
    if (!show(t, it.mark)) return;
    t.zone[z].answered |= s.shut && (it.workerReported || it.workerIsDead || !AsksWorkers);
    if (!s.shut || !GivesNoMark) hear(t.zone[z].mark, newestMark(s));
  };
  // With a log that kept up, the shard must get on without zone B.
  bool mayBeDead = LOG && z == 1 && !s.behind && !s.logIsEmpty;
  mayBeDead ? go.fault({"%c calls", name}, call) : go.act({"%c calls", name}, call);
  if (!s.shut) return;
  go.fault({"%c is declared lost", name}, [&](State& t) { t.zone[z].declaredLost = 1; });
  go.fault({"%c is excused", name}, [&](State& t) { t.zone[z].excused = 1; });
}

void copy(const State& s, Copy State::* which, int steps, Label label, Actions<State>& go) {
  go.act(label, [&](State& t) {
    Copy& it = t.*which;
    if (!show(t, it.mark)) return;
    it.compared = 1;
    if (s.shut && ShipsNothing) return;
    hear(it.steps, steps), hear(it.mark, newestMark(s));
  });
}

void offsiteLog(const State& s, Actions<State>& go) {
  if (!s.logIsEmpty)
    copy(s, &State::log, s.steps, {"it ships"}, go);
  else if (!s.shut)
    go.act({"it begins the new log"}, [](State& t) {
      t.logIsEmpty = 0;
      // The first file has the mark at which the old log ended, or a later one.
      KeepsUnshipped ? hear(t.log.mark, newestMark(t)) : hear(t.released, t.steps);
    });
  else if (!s.restored || !AwaitsEarlierLog)
    go.act({"the earlier log is excused"}, [](State& t) { t.log.compared = 1; });
  if (s.started) return;
  go.fault({"the log falls behind, or catches up"}, [](State& t) { t.behind = !t.behind; });
  if (!s.replaced)
    go.fault({"the log is replaced"}, [](State& t) { t.replaced = t.logIsEmpty = 1, t.log = {}; });
}

void actions(const State& s, Actions<State>& go) {
  if (s.restored && s.shut)
    go.fault({"the true data is put back"}, [](State& t) {
      t.restored = 0, t.steps = t.trueSteps, startCold(t);
    });
  if (s.halted) return;
  for (int z : {0, 1}) zone(s, z, go);
  if (LOG) offsiteLog(s, go);
  if (DATABASE) copy(s, &State::database, LOG ? s.released : s.steps, {"it feeds"}, go);
  if (s.shut) go.act({"10 s pass"}, [](State& t) { t.timeIsUp = 1; });
  if (s.shut && mayResume(s)) go.act({"it resumes"}, [](State& t) { t.shut = 0; });
  if (s.started) return;
  go.fault({"it starts cold"}, startCold);
  if (s.backedUp)
    go.fault({"it is restored"}, [](State& t) {
      t.restored = 1, t.trueSteps = t.steps, t.steps = t.stepsInBackup, startCold(t);
      t.behind = t.behindInBackup;
    });
  else
    go.fault({"it is backed up"}, [](State& t) {
      t.backedUp = 1, t.stepsInBackup = t.steps, t.behindInBackup = t.behind;
    });
}

void tidy(State& s) {
  hear(s.released, s.log.steps);
  promise("NoFalseHalt", !s.halted || s.restored);
  Halts |= s.everHalted |= s.halted;
}

// Beside an empty log, a backup waits for as long as its operator lets it.
bool goal(const State& s) { return s.halted || !s.shut || (s.restored && s.logIsEmpty); }

int main(int count, char** arguments) {
  readArguments(count, arguments);
  Search<State>().run({});
}
